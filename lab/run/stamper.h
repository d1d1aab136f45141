#pragma once

// The applications on some hosts, for one thread. It is an event loop, so commit waits hold up
// nothing.

#include <atomic>
#include <deque>
#include <memory>
#include <queue>
#include <random>
#include <vector>

#include "judge/judge.h"
#include "run/gateway.h"
#include "run/host_time.h"

namespace sc::lab {

// Each host is read once in this time, whatever it stamps. The slack is for a late thread.
inline constexpr Duration kWatchPeriod = kLongestReadGap * 7 / 10;

class Stamper {
 public:
  struct Counts {
    uint64_t stamps = 0;       // answered ones, without the reads that only keep watch
    uint64_t early_waits = 0;  // that a queue released before they were past
    Duration longest_gap{};    // between two reads of one host
    Duration cpu{};            // for the owner of the thread to fill in

    void merge(const Counts& other);
  };

  // `origin` is the true time at which RunTime is zero. `judge` and `scenario` must outlive it.
  Stamper(Judge& judge, const Scenario& scenario, Duration origin, Random random,
          Duration watch_period = kWatchPeriod);

  // Before the first turn. The last two must outlive it.
  void adopt(NodeId id, const Node& node, const HostTime& time,
             const std::atomic<bool>& powered_off);
  // The commit waits of the host that was adopted last go through it, in that scope.
  void add_gateway(Scope scope, Gateway gateway);
  double reads_per_s() const { return stamps_.per_s + watch_.per_s; }

  // Makes the reads that are due, and returns the true time of the next. Nothing once the scenario
  // has ended.
  std::optional<Duration> take_turn();
  // Hands the judge the last reads. Until then, it can't judge later ones of other stampers.
  Counts finish();

 private:
  // Counts things that fall due at a steady rate.
  struct Pace {
    double per_s = 0;
    double owed = 0;

    void advance(Duration elapsed);
    bool take();
  };
  struct Host {
    NodeId id = 0;
    const HostTime* time = nullptr;
    const std::atomic<bool>* powered_off = nullptr;
    PerScope<ScopeId> owed;
    PerScope<Gateway*> gateways{};
    RunTime watched{};
  };
  struct Queued {
    size_t host = 0;  // in `hosts_`
    Scope scope{};
    Gateway gateway;
  };
  // On a host without a gateway.
  struct CommitWait {
    RunTime due;
    RunTime began;
    const Host* host = nullptr;
    Scope scope{};
    ClusterTime latest;

    bool operator>(const CommitWait& other) const { return due > other.due; }
  };

  RunTime look_at_clock();
  PerScope<Answer> read(const Host& host);
  void keep_watch(Host& host);
  void stamp(const Host& host);
  void finish_waits();
  void take_from_gateways();

  std::unique_ptr<Feed> feed_;
  const Scenario& scenario_;
  Duration origin_;
  Random random_;
  Duration watch_period_;
  std::vector<Host> hosts_;
  std::vector<double> weights_;  // until the first turn
  std::discrete_distribution<size_t> draw_host_;
  Pace stamps_;
  Pace watch_;
  size_t watched_ = 0;
  std::priority_queue<CommitWait, std::vector<CommitWait>, std::greater<>> waits_;
  std::deque<Queued> queued_;
  RunTime next_take_ = kEndOfTime;  // never, while all gateways are empty
  RunTime tick_{};
  RunTime now_{};  // at the last look
  Counts counts_;
};

}  // namespace sc::lab
