#pragma once

// Keeps one host's span narrow, as a pure state machine. The daemon and the simulator drive it.

#include <memory>
#include <optional>
#include <vector>

#include "agent/report.h"
#include "cluster/roster.h"
#include "sync/trust.h"
#include "time/last_sync.h"
#include "wire/datagram.h"
#include "wire/keys.h"

namespace sc {

// Many agents may share one.
struct AgentSetup {
  HostKeys keys;
  SiteId site = 0;
  std::vector<Address> seeds;  // of servers in any site
  Duration poll{};             // between rounds; 0: the cluster's Settings::host_poll
};

// A host's time in one of its scopes.
struct HeldTime {
  ScopeId id = 0;                    // 0: it has no scope of this kind, or no server has said yet
  std::optional<Estimate> estimate;  // without kReadMargin; absent: reads must fail
  Duration raised{};                 // see SlotChain::advance

  bool operator==(const HeldTime&) const = default;
};

// What belongs on the page.
struct Published {
  Era era;
  OscillatorId oscillator = 0;
  PerScope<HeldTime> times;
  HostMemory memory;
  bool contested = false;             // see SlotChain::advance
  std::optional<LastSync> last_sync;  // absent until the agent has been told of the wall clock

  bool operator==(const Published&) const = default;
};

// Events append to it. Send in order.
using Outbox = std::vector<Outgoing>;

// Each `now` is read after its event arrived, and before anything in `out` is sent.
class Agent {
 public:
  // `entropy` must differ between hosts and between starts. The first timer is due at once.
  Agent(std::shared_ptr<const AgentSetup> setup, uint64_t entropy, const Instant& now);
  Agent(Agent&& other) noexcept;
  Agent& operator=(Agent&& other) noexcept;
  ~Agent();

  // Before the first event: what an earlier agent of this cluster left on the page. The span is
  // taken up only if the oscillator is the same.
  void resume(const Published& left);
  // New keys, seeds or poll. The cluster and the site stay the same.
  void set_setup(std::shared_ptr<const AgentSetup> setup);
  // What to tell servers about this host. Until the first call, nothing.
  void set_card(HostCard card);
  // Fresh randomness for nonces. Give it before each event, since this memory may be a snapshot
  // that has run before.
  void stir(uint64_t entropy);
  // The sum of the wall clock's steps against the counter so far. Give it before each event.
  void set_wall_steps(Duration steps);

  void on_packet(const Incoming& packet, const Instant& now, Outbox& out);
  // Of use only before the reply's `on_packet`.
  void on_departure(const Departure& departure, const Instant& now);
  // Harmless when early. Hand over waiting packets first.
  void on_timer(const Instant& now, Outbox& out);
  // Before the first event on the new oscillator. Without it, a new oscillator starts blank.
  void on_parting(const Parting& parting);

  // On the oscillator of the last event. If that changes, call `on_timer` at once.
  LocalTime next_timer() const;
  // The round still needs replies.
  bool awaits_replies() const;
  // No server has answered for a while, so the seeds' names are worth resolving again.
  bool lost() const;

  // These three are as of the last event.
  Published published() const;
  const AgentCounts& counts() const;
  AgentReport report() const;
  // Of the cluster's time, in the era of `published`.
  const std::optional<UtcOffset>& utc() const;

  // For a thread with more agents than its cache holds: before their events, go over them once
  // for each depth in turn, so that no load waits for another.
  static constexpr int kDepths = 3;
  void prefetch(int depth) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sc
