#include "protocol/quorum/moves.h"

namespace sc::quorum {
namespace {

// A server's file may leave `wan_address` out, which must not take it off the roster. And a
// machine may resolve its own name to a loopback address.
Member moved(Member member, const Address& address, const Address& wan_address) {
  if (address.is_loopback() && !member.address.is_loopback()) return member;
  const bool left_out = wan_address == address && member.wan_address != member.address;
  member.address = address;
  if (!left_out) member.wan_address = wan_address;
  return member;
}

}  // namespace

Moves::Moves(Context& context, Election& election, Member self)
    : context_(&context), election_(&election), self_(std::move(self)) {}

Packed Moves::own_claim(uint64_t round) const {
  return Packed(AddressClaim{.server = context_->self,
                             .address = self_.address,
                             .wan_address = self_.wan_address,
                             .round = round});
}

std::optional<Member> Moves::own_move() const {
  const Seat* seat =
      context_->store.roster() ? context_->membership().find(context_->self) : nullptr;
  if (seat == nullptr) return std::nullopt;
  const Member member = moved(seat->member, self_.address, self_.wan_address);
  return member != seat->member ? std::optional{member} : std::nullopt;
}

// The sender may have moved too, so the answer goes to where the challenge came from.
void Moves::on(const AddressChallenge& challenge, const Sender& sender) {
  if (challenge.round > kLargeRound)
    context_->challenged_until = context_->now + context_->timing().longest_round_trip();
  context_->transport.send_at(sender.source, sender.server, own_claim(challenge.round));
}

void Moves::on(const AddressClaim& claim, const Sender& sender) {
  const ServerId server = claim.server;
  Transport& transport = context_->transport;
  if (server == context_->self) {
    reached_ =
        reached_ || (claim.address == self_.address && claim.wan_address == self_.wan_address);
    return;
  }
  // Only a member can move. One that has the name of a former voter is a new server.
  if (!transport.has_seat(server)) return;
  const Member* known = transport.find(server);
  const bool announced = sender.server == server && claim.round == 0;
  if (const ServerId steerer = election_->steerer();
      announced && steerer != 0 && steerer != context_->self && steerer != server) {
    transport.send_any(steerer, Packed(claim));
  }
  const Member claimed = moved(*known, claim.address, claim.wan_address);
  if (claimed == *known) {
    checks_.erase(server);
    // A steerer learns from this that its own new address works.
    if (announced && transport.redirects().contains(server)) transport.send(server, Packed(claim));
  } else if (const auto check = checks_.find(server);
             check != checks_.end() && check->second.member == claimed) {
    check->second.answered = check->second.answered || claim.round == check->second.round;
  } else if (validate(Roster{.members = {claimed}})) {
    checks_[server] = {.member = claimed,
                       .round = context_->fresh_id(),
                       .ends = context_->now + context_->timing().longest_round_trip(),
                       .challenge_at = context_->now};
  }
}

void Moves::advance() {
  const AwakeTime now = context_->now;
  context_->transport.drop_outdated_redirects();
  if (election_->steerer() != 0) steerer_heard_ = now;
  // With an old disk or none, a server can't tell from its own roster that it has moved.
  const bool lost = now - steerer_heard_ >= context_->timing().longest_round_trip();
  if (now >= announce_at_ && (lost || own_move())) {
    announce_at_ = now + context_->timing().takeover;
    context_->send_around(own_claim(), kFanOut * announcements_++);
  }
  for (auto entry = checks_.begin(); entry != checks_.end();) {
    Check& check = entry->second;
    const bool ended = now >= check.ends;
    if (ended && check.answered) accept(check.member);
    if (!ended && now >= check.challenge_at) challenge(check);
    entry = ended ? checks_.erase(entry) : std::next(entry);
  }
  if (Leader* leader = election_->leader(); leader != nullptr && leader->roster_saved()) {
    commit(*leader);
  }
}

// Only the new address is told the round, so only an answer from there can repeat it.
void Moves::challenge(Check& check) {
  Transport& transport = context_->transport;
  check.challenge_at = context_->now + context_->timing().heartbeat();
  transport.send(check.member.id(), Packed(AddressChallenge{}));
  transport.send_at(transport.port_of(check.member), check.member.id(),
                    Packed(AddressChallenge{check.round}));
}

void Moves::accept(const Member& member) {
  context_->notice(fmt::format("{} has moved to {}", member.name, member.address.text()));
  context_->transport.redirect(member);
  context_->transport.send(member.id(), own_claim());  // its seeds may not name this server
}

void Moves::commit(Leader& leader) {
  const bool alone = context_->membership().seats().size() == 1;
  const auto own = reached_ || alone ? own_move() : std::nullopt;
  if (!own && context_->transport.redirects().empty()) return;
  Configuration configuration = context_->membership().configuration();
  bool changed = false;
  for (Seat& seat : configuration.seats) {
    const ServerId server = seat.member.id();
    const Member& now_at =
        own && server == context_->self ? *own : *context_->transport.find(server);
    changed |= std::exchange(seat.member, now_at) != now_at;
  }
  if (changed) leader.change_addresses(std::move(configuration));
}

}  // namespace sc::quorum
