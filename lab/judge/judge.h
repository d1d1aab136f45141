#pragma once

// Judges a run from what applications read and what servers announce, by the true clock.

#include <memory>
#include <optional>
#include <vector>

#include "judge/hosts.h"
#include "judge/read.h"
#include "judge/report.h"
#include "protocol/cluster/status.h"
#include "scenario/director.h"

namespace sc::lab {

class Judge;

// One thread's reads, each beginning no sooner than the last one ended. A feed that says nothing
// holds the others' reads in memory, and in the end makes them wait; so call `idle` at least ten
// times a second when there is nothing to record. Destroying a feed hands in what is left.
class Feed {
 public:
  // Reads reach the judge in batches, and judging one can take a millisecond. A thread of the
  // feed's own, on the cores of the thread that opens it, spares the reader that.
  // With `on_call`, a batch ends only in `idle` or with its second, and then waits for `hand_in`.
  // So a caller that idles all feeds as each second begins fixes the order in which reads are
  // judged.
  enum class Handing : uint8_t { at_once, in_background, on_call };

  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  ~Feed();

  // Call it right after the read. All of a host's `record`s go to the same feed. Reads in other
  // scopes than the cluster's need `[load] scopes`.
  // `leeway` is taken off its half-width, and a refusal stays one. With none at all, the read is
  // held to no limit on width. `max_of_all` has it as it was.
  void record(const Read& read, std::optional<Duration> leeway = 0ns);
  // As `record`, for a read at a chosen instant, which would bias the widths.
  void record_probe(const Read& read);
  void record_commit_wait(NodeId host, Duration took, Scope scope = Scope::cluster);
  // No later read of this feed begins before `now`.
  void idle(RunTime now);
  // Only with `on_call`. Another thread may record meanwhile, within the same second.
  void hand_in();

 private:
  friend class Judge;
  struct State;
  explicit Feed(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

// What only the runner knows.
struct RunFacts {
  std::string runner;  // "run" or "sim"
  uint64_t processes = 0;
  std::optional<double> stamps_per_s;          // if not the reads recorded over the duration
  std::optional<std::vector<NodeId>> members;  // at the end; absent if no steerer could say
  std::optional<Duration> utc_offset;          // cluster time less true time, at the end
  std::vector<Figure> costs;                   // such as {"server_cpu_percent", 3.1}
  std::vector<std::string> notes;              // for people, such as how hosts shared processes
};

// Any thread may call any method. Reads before time 0 are checked for safety only.
class Judge : public Audience {
 public:
  // Both must outlive it.
  Judge(const Scenario& scenario, const std::vector<Node>& nodes);
  ~Judge() override;

  // Open every feed before the first one records.
  std::unique_ptr<Feed> open_feed(Feed::Handing handing = Feed::Handing::at_once);

  void on_situation(RunTime now, const Situation& situation) override;
  void on_strike(size_t number, const Strike& strike) override;

  // Each server's events in their order; servers may interleave in any way. `at` lies before the
  // datagrams of a `frame_proposed` left, and after a `frame_committed` was known.
  void on_event(NodeId server, RunTime at, const Event& event);
  void on_change_asked(NodeId server);
  void on_change_acknowledged(NodeId server, bool member);
  // As the newest steerer has committed them, at any time. RunFacts gives them at the end.
  void on_members(const std::vector<NodeId>& members);
  // The host's agent reported a window of doubtful reads.
  void on_doubt_reported(NodeId host);
  // Hosts' requests, without those of storms.
  void count_requests(RunTime at, uint64_t requests);
  // A sample of a running server's status, about once a second.
  void on_width_parts(SiteIndex site, const WidthParts& parts, Scope scope = Scope::cluster);
  // A failure that only the runner can see, such as a daemon that crashed. It fails the run.
  void on_failure(std::string what);
  // Reads that only the runner can see are too wide. They fail the run unless it expects them.
  void on_known_width(KnownWidth kind, const Violations& reads);

  void prefetch(NodeId host) const;  // what judging its next read takes
  // Whether all of the host's clocks went wrong, and it may not know yet.
  bool exposed(NodeId host, RunTime at) const;
  // Nothing that the host can hear at this moment would set it right, so its grace starts again.
  void prolong_exposure(NodeId host, RunTime now);
  // A host whose clocks did go wrong has given up its span, so the next may be wider.
  void on_span_replaced(NodeId host);
  std::optional<NodeId> site_steerer(
      SiteIndex site) const;  // the last to commit a frame of its scope
  std::vector<Moment> last_second(
      Scope scope = Scope::cluster) const;  // by site; empty until a second is complete
  // One line on the run so far.
  std::string progress(RunTime now) const;
  // Once all feeds are destroyed.
  Report finish(const RunFacts& facts);

 private:
  friend class Feed;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sc::lab
