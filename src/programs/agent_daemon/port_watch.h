#pragma once

// A NAT or a firewall can go on dropping one flow for as long as it is used. An agent can't tell
// that from a dead server, so while silence keeps it from syncing it tries new source ports. It
// does so ever more seldom, since each port takes entries in the connection tables on the way. A
// port that gives time is never given up: if those tables are full, there may be no other.
//
// A seed may also be a load balancer, which gives each flow to one server, and that one may be dead
// or know nothing. So an agent that knows of no server yet changes its port much sooner.

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/agent/report.h"

namespace sc {

class PortWatch {
 public:
  static constexpr uint64_t kFirstRounds = 8;
  static constexpr uint64_t kMostRounds = 256;

  bool wants_new_port(const AgentReport& report) {
    const uint64_t round = report.counts.rounds;
    knows_servers_ = report.sources.front().id != 0;
    const bool silence = report.state == AgentState::searching ||
                         std::ranges::any_of(report.sources, [](const SourceReport& source) {
                           return source.id != 0 && source.verdict == Verdict::silent;
                         });
    if (std::exchange(syncs_, report.counts.syncs) != report.counts.syncs || !silence) {
      since_ = round;
      patience_ = kFirstRounds;
    }
    if (round < since_ + patience_) return false;
    since_ = round;
    patience_ = std::min(2 * patience_, kMostRounds);
    return true;
  }

  // Asked as each round begins. `now` is on a steady clock.
  bool wants_another_flow(Duration now) {
    if (knows_servers_ || !flow_since_) flow_since_ = now;
    if (now - *flow_since_ < (flows_ < kQuickFlows ? kQuickFlowLasts : kFlowLasts)) return false;
    flow_since_ = now;
    ++flows_;
    return true;
  }

 private:
  static constexpr uint64_t kQuickFlows = 6;
  static constexpr Duration kQuickFlowLasts = 1s;  // longer than any round trip
  static constexpr Duration kFlowLasts = 7s;

  bool knows_servers_ = false;  // at the last report
  std::optional<Duration> flow_since_;
  uint64_t flows_ = 0;
  uint64_t syncs_ = 0;
  uint64_t since_ = 0;
  uint64_t patience_ = kFirstRounds;
};

}  // namespace sc
