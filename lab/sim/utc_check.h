#pragma once

// Checks every read of UTC against the true one, for as long as no majority of the references has
// been wrong at once, and measures the widths.

#include <map>
#include <set>

#include "judge/histogram.h"
#include "judge/judge.h"
#include "sim/references.h"

namespace sc::lab {

// What a host's page says of UTC.
struct PublishedUtc {
  uint64_t era = 0;
  UtcOffset offset;
};

class UtcCheck {
 public:
  // All must outlive this.
  UtcCheck(const Scenario& scenario, const References& references, Judge& judge)
      : scenario_(&scenario), references_(&references), judge_(&judge) {}

  // A server whose own clocks have all gone wrong counts as a wrong reference from then on.
  void on_liar(const std::string& server) { liars_.insert(server); }
  // A reference that is a member, and has a span, has heard from its chronyd.
  void on_vote(const std::string& server, RunTime at);

  struct Read {
    const std::string& host;
    RealTime now;
    RunTime at;
    Era era;
    Span span;        // as the application got it
    Duration margin;  // how much of that it must be right without
    bool syncing;
    bool measured;  // it was not made at a chosen instant
  };
  void on_read(const Read& read, const PublishedUtc& published);
  // Fails the run for each expectation that did not hold.
  std::vector<Figure> finish() const;

 private:
  struct Voting {
    RunTime since;
    RunTime last;
  };

  size_t majority() const { return scenario_->utc.references.size() / 2 + 1; }
  bool owed(RunTime at) const;
  void fail(std::string what);

  const Scenario* scenario_;
  const References* references_;
  Judge* judge_;
  std::set<std::string> liars_;
  std::map<std::string, Voting> voting_;
  bool misled_ = false;
  bool failed_ = false;
  Era era_;
  Rates rates_;
  uint64_t checked_ = 0;
  uint64_t refused_ = 0;
  Histogram half_widths_;
  Histogram closing_;
  Histogram factors_;  // a millisecond for each multiple of the target
};

}  // namespace sc::lab
