#pragma once

// What can be judged from one host's reads alone: growth, the refusal limit, recovery and width.

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "judge/health.h"
#include "judge/histogram.h"
#include "judge/prefetch.h"
#include "judge/read.h"
#include "scenario/situation.h"

namespace sc::lab {

// How often something went wrong, and the story of the first time.
struct Violations {
  uint64_t count = 0;
  std::string first;

  void add(const auto& describe) {
    if (count++ == 0) first = describe();
  }
  void merge(const Violations& other) {
    if (count == 0) first = other.first;
    count += other.count;
  }
};

struct SiteTally {
  Histogram healthy;          // half-widths
  Duration widest{};          // of any host; kEndOfTime for a refusal
  Duration widest_started{};  // without the refusals of hosts that are still starting
};

// What one feed found since it last handed in.
struct Tally {
  PerScope<std::vector<SiteTally>> sites;  // empty for a kind of scope that isn't read
  PerScope<std::map<SiteIndex, Histogram>> commit_waits;
  Histogram closing;  // half-widths in the last second, of hosts that nothing afflicts
  uint64_t reads = 0;
  uint64_t measured_reads = 0;
  uint64_t exposed_reads = 0;
  uint64_t healthy_refusals = 0;
  Violations growth;
  Violations overwide;
  Violations strays;  // answers of no known timescale
  Duration recovery{};
};

Tally empty_tally(const Scenario& scenario);
// Such as "h3", or "h3 (site scope)".
std::string name_in_scope(const Node& node, Scope scope);

class HostCheck {
 public:
  HostCheck(const Scenario& scenario, const std::vector<Node>& nodes);

  // From one thread at a time, alongside any reads.
  void on_situation(RunTime now, const Situation& situation);
  // From one thread for each host.
  void check(const Read& read, Tally& tally);
  // `leeway` is taken off its half-width. With none at all, it counts only toward the widest.
  void measure(const Read& read, std::optional<Duration> leeway, Tally& tally);

  void prefetch(NodeId host) const { prefetch_between(&hosts_[host], &hosts_[host] + 1); }
  bool healthy(NodeId host, Scope scope, RunTime at) const {
    return at >= hosts_[host].bonds[scope].healthy_from.load();
  }
  bool exposed(NodeId host, RunTime at) const { return at < hosts_[host].trusted_from.load(); }
  // The same for a read, on its host's thread. One scope may be set right before the others.
  bool exposed(const Read& read) const;
  void prolong_exposure(NodeId host, RunTime now);
  void on_span_replaced(NodeId host);
  RunTime exposed_since(NodeId host) const { return hosts_[host].exposed_since.load(); }
  // Whether any fault so far could make the host doubt its clocks.
  bool may_doubt(NodeId host) const { return hosts_[host].was_bent || liar_was_unmasked_; }
  uint64_t unrecovered() const;  // once all reads are in

 private:
  struct LeasedRead {
    RunTime at{};
    ClusterTime latest;
    LeaseOnPage lease;
  };

  // A host's reads in one scope.
  struct Track {
    ScopeId region = 0;
    RunTime answered_at = -kEndOfTime;  // the last time
    // The read from which the drift bound allows the least width now.
    RunTime base_at = -kEndOfTime;
    Duration base_half_width{};
    // The same of its base span as the first fault began, unless anything has since excused more.
    std::optional<std::pair<RunTime, Duration>> calm;
    std::optional<LeasedRead> leased;     // its last read
    bool fell_back = false;               // on its base span, since it last narrowed
    RunTime fell_back_at = -kEndOfTime;   // the last time
    ClusterTime lapsed;                   // the expiry of that lease, if the page was seen
    RunTime recovered_for = -kEndOfTime;  // the `restored_from` that it has recovered for
    bool wide = false;                    // its last read, while it recovers
    Duration widest{};                    // since it last narrowed, which shows a sync
    Duration steps_tested{};              // the host's `wall_steps` that a sync has followed
    Duration steps_spent{};               // and those that have excused growth
    // Syncs since its clocks were last wild, as its reads show them.
    RunTime synced_for = -kEndOfTime;  // the `trusted_from` that they count toward
    RunTime synced_at = -kEndOfTime;
    Duration last_half_width{};
    int syncs = 0;
    bool healed = false;  // they are enough
  };

  // Each of these times is kEndOfTime while its cause lasts, here and in Host.
  struct Bond {
    std::atomic<RunTime> healthy_from{-kEndOfTime};
    // With a majority of the cluster, and while a server of its own site runs.
    std::atomic<RunTime> restored_from{-kEndOfTime};

    void follow(const Health& health, Scope scope, RunTime now);
  };

  struct alignas(64) Host {
    PerScope<Bond> bonds;
    std::atomic<RunTime> steady_from{-kEndOfTime};  // its growth is checked
    std::atomic<RunTime> trusted_from{-kEndOfTime};
    std::atomic<RunTime> started_by{-kEndOfTime};  // the end of the time for its first read
    std::atomic<RunTime> exposed_since{-kEndOfTime};
    std::atomic<bool> quiet_paths{true};  // to its servers, so that every sync tells it much
    std::atomic<Duration> wall_steps;     // the sum of those forward
    std::atomic<RunTime> stepped_at{-kEndOfTime};      // kEndOfTime while one is in force
    std::atomic<RunTime> step_tested_by{-kEndOfTime};  // until then it may cover the last step
    Duration wall_step{};                              // in force
    SiteIndex site = 0;
    bool was_bent = false;
    PerScope<Track> tracks;
  };

  static bool starting(const Read& read, const Host& host);
  void note_liar(NodeId id, const NodeSituation& node);
  void follow_exposure(const Read& read, Duration half_width, Host& host) const;
  void follow_syncs(const Read& read, Duration half_width, Host& host) const;
  Duration allowance_for_steps(const Read& read, const Host& host) const;
  bool may_fall_back(const Read& read, Duration half_width, const Host& host) const;
  void check_growth(const Read& read, Duration half_width, Host& host, Tally& tally) const;
  void follow_recovery(const Read& read, Duration half_width, RunTime restored_from, Track& track,
                       Tally& tally) const;

  const Scenario* scenario_;
  const std::vector<Node>* nodes_;
  double drift_bound_;
  std::atomic<RunTime> first_fault_{kEndOfTime};
  Situation calm_;
  std::vector<Host> hosts_;
  std::map<SiteIndex, NodeId> first_liars_;
  bool liar_was_unmasked_ = false;  // the second of a site, or its only server
};

}  // namespace sc::lab
