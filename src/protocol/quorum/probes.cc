#include "protocol/quorum/probes.h"

namespace sc::quorum {
namespace {

// A member is called again after half of this, so that a sound link never lapses during a look.
constexpr Duration kHeardFor = 2s;
constexpr Duration kBetweenProbes = 50ms;
// Every release answers a challenge. The answer to round 0 would be passed on to the steerer.
constexpr uint64_t kRound = 1;

}  // namespace

void Probes::probe() {
  const LocalTime now = context_->now;
  if (now < probe_at_) return;
  probe_at_ = now + kBetweenProbes;
  listens_until_ = now + kHeardFor;
  std::erase_if(heard_, [&](const auto& entry) { return now - entry.second >= kHeardFor; });
  const Packed challenge(AddressChallenge{kRound});
  for (const ServerId server : unheard_since(now - kHeardFor / 2))
    context_->transport.send(server, challenge);
}

void Probes::hear(const Sender& sender) {
  if (context_->now < listens_until_ && sender.via == 0) heard_[sender.server] = context_->now;
}

std::vector<ServerId> Probes::unheard_since(LocalTime since) const {
  std::vector<ServerId> servers;
  if (!context_->store.roster()) return servers;
  for (const Member& member : context_->store.roster()->members) {
    const auto heard = heard_.find(member.id());
    if (member.id() != context_->self && (heard == heard_.end() || heard->second < since))
      servers.push_back(member.id());
  }
  return servers;
}

}  // namespace sc::quorum
