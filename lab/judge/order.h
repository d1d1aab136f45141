#pragma once

// The first promise: if read A ends before read B starts, A's lower bound is at most B's upper.

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "judge/read.h"

namespace sc::lab {

// An answered read. An exposed one comes from a host whose clocks all went wrong together: it is
// judged against the others, and they are not judged against it.
struct Stamp {
  RunTime began;
  RunTime ended;
  Span span;
  NodeId host = 0;
  bool exposed = false;
};

// Exact, though it compares no pairs: B is wrong if its upper bound is below the highest lower
// bound of the reads that ended before it. It holds reads only until every lane has passed them.
class OrderCheck {
 public:
  // `blamed` is the exposed read, or else the later one. Each read is blamed once at most.
  using Report = std::function<void(const Stamp& blamed, const Stamp& other)>;
  explicit OrderCheck(Report report) : report_(std::move(report)) {}

  size_t open_lane();
  // The lane's next reads, in order. None of its later ones begins before `watermark`.
  void add(size_t lane, std::span<const Stamp> stamps, RunTime watermark);

  RunTime watermark() const { return watermark_; }  // all that ended before this is judged
  size_t backlog(size_t lane) const { return lanes_[lane].held.size(); }

 private:
  struct Lane {
    std::deque<Stamp> held;
    size_t checked = 0;  // the first so many of `held`
    RunTime watermark = -kEndOfTime;
  };

  void raise_staircase(const Lane& lane);
  void check_lane(Lane& lane);
  void check_exposed();

  Report report_;
  std::vector<Lane> lanes_;
  RunTime watermark_ = -kEndOfTime;
  // The reads that set a new highest lower bound, by their end. The first is from earlier rounds.
  std::vector<Stamp> staircase_{{-kEndOfTime, -kEndOfTime, {ClusterTime::min(), {}}}};
  std::vector<Stamp> merged_;   // scratch
  size_t exposed_held_ = 0;     // in lanes, not yet checked
  std::vector<Stamp> exposed_;  // that a later read may yet prove too high
  std::vector<Stamp> sound_;    // checked in this round, kept only while there are exposed reads
};

}  // namespace sc::lab
