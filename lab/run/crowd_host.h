#pragma once

// One host of a crowd: the product's Agent on a drifting clock, with a key of its own. What would
// go on its page stays in memory, and is read by the function that the library uses.

#include "common/time/slot.h"
#include "platform/clock/bent_clock.h"
#include "programs/agent_daemon/card_keeper.h"
#include "protocol/agent/agent.h"
#include "run/host_time.h"
#include "scenario/nodes.h"

namespace sc::lab {

// What the hosts of a site have in common.
struct CrowdSite {
  AgentConfig config;
  std::vector<Address> seeds;
  ServerKeys keys;
};

// For one thread. All times in its interface are the true clock's.
class CrowdHost final : public HostTime {
 public:
  // Replies to it have `id` for their Header::host_key.
  CrowdHost(NodeId id, const Node& node, const CrowdSite& site, Duration now);

  void on_timer(Duration now, Outbox& out);
  void on_reply(const Address& from, ByteView bytes, Duration arrived, Duration now, Outbox& out);
  void on_departure(uint64_t tag, Duration now);
  Duration next_timer(Duration now) const;

  const Agent& agent() const { return agent_; }

  PerScope<Answer> read(bool all_scopes) const override;
  void expect_read() const override;
  bool waits_in(Scope scope) const override { return scope == Scope::cluster; }
  std::optional<Duration> until_past(Scope scope, ClusterTime time) const override;

 private:
  Instant instant(Duration now) const { return {baseline_.oscillator, clock_.counter(now)}; }
  void publish();

  BentClock clock_;
  SlotChain slots_;
  double real_per_tick_;
  Baseline baseline_;
  std::optional<Estimate> published_;
  std::shared_ptr<const AgentSetup> setup_;
  Agent agent_;
  CardKeeper card_;
};

}  // namespace sc::lab
