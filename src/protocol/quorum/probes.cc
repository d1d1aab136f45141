#include "protocol/quorum/probes.h"

#include "common/wire/codec.h"

namespace sc::quorum {
namespace {

// A member is called again after half of this, so that a sound link never lapses during a look.
constexpr Duration kHeardFor = 2s;
constexpr Duration kBetweenProbes = 50ms;
// So that a link which loses half of all packets isn't taken for a narrow one.
constexpr int kLargeCopies = 4;

Packed large_challenge() {
  AddressChallenge challenge{kLargeRound, Bytes(1)};
  challenge.padding.resize(1 + kMessageRoom - encode(Message{challenge}).size());
  return Packed(challenge);
}

}  // namespace

void Probes::probe() {
  const AwakeTime now = context_->now;
  if (now < probe_at_) return;
  probe_at_ = now + kBetweenProbes;
  const bool repeats = now < std::exchange(listens_until_, now + kHeardFor);
  const auto call = [&](Times& answered, const Packed& challenge) {
    std::erase_if(answered, [&](const auto& entry) { return now - entry.second >= kHeardFor; });
    for (const ServerId server : members_without(answered, now - kHeardFor / 2))
      context_->transport.send(server, challenge);
  };
  call(heard_, Packed(AddressChallenge{kRoundOfACall}));
  const Packed large = large_challenge();
  for (int copies = repeats ? kLargeCopies : 1; copies > 0; --copies) call(answered_large_, large);
}

void Probes::hear(const ReceivedMessage& received) {
  if (context_->now >= listens_until_ || received.sender.via != 0) return;
  heard_[received.sender.server] = context_->now;
  const auto* claim = std::get_if<AddressClaim>(&received.message);
  if (claim != nullptr && claim->round == kLargeRound)
    answered_large_[received.sender.server] = context_->now;
}

void Probes::describe(ServerStatus& status) const {
  status.unheard = members_without(heard_);
  status.drops_large_to = members_without(answered_large_);
  std::erase_if(status.drops_large_to, [this](ServerId to) { return !heard_.contains(to); });
}

std::vector<ServerId> Probes::members_without(const Times& times, AwakeTime since) const {
  std::vector<ServerId> servers;
  if (!context_->store.roster()) return servers;
  for (const Member& member : context_->store.roster()->members) {
    const auto time = times.find(member.id());
    if (member.id() != context_->self && (time == times.end() || time->second < since))
      servers.push_back(member.id());
  }
  return servers;
}

}  // namespace sc::quorum
