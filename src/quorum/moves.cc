#include "quorum/moves.h"

namespace sc::quorum {
namespace {

constexpr size_t kToldAtOnce = 4;  // of the seeds, and of the members

// A configuration may leave `wan_address` out, which must not take it off the roster. And a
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

Packed Moves::own_whereabouts(uint64_t round) const {
  return Packed(Whereabouts{context_->self, self_.address, self_.wan_address, round});
}

std::optional<Member> Moves::own_move() const {
  const Seat* seat =
      context_->store.roster() ? context_->membership().find(context_->self) : nullptr;
  if (seat == nullptr) return std::nullopt;
  const Member member = moved(seat->member, self_.address, self_.wan_address);
  return member != seat->member ? std::optional{member} : std::nullopt;
}

// The caller may have moved too, so the answer goes to where the call came from.
void Moves::on(const RollCall& call, const Origin& origin) {
  context_->link.send_at(origin.source, origin.server, own_whereabouts(call.round));
}

void Moves::on(const Whereabouts& whereabouts, const Origin& origin) {
  const ServerId server = whereabouts.server;
  Link& link = context_->link;
  if (server == context_->self) {
    reached_ = reached_ || (whereabouts.address == self_.address &&
                            whereabouts.wan_address == self_.wan_address);
    return;
  }
  const Member* known = link.find(server);
  if (known == nullptr) return;
  const bool announced = origin.server == server && whereabouts.round == 0;
  if (const ServerId steerer = election_->steerer();
      announced && steerer != 0 && steerer != context_->self && steerer != server) {
    link.send_any(steerer, Packed(whereabouts), context_->now);
  }
  const Member claimed = moved(*known, whereabouts.address, whereabouts.wan_address);
  if (claimed == *known) {
    claims_.erase(server);
    // A steerer learns from this that its own new address works.
    if (announced && link.redirects().contains(server)) link.send(server, Packed(whereabouts));
  } else if (const auto claim = claims_.find(server);
             claim != claims_.end() && claim->second.member == claimed) {
    claim->second.answered = claim->second.answered || whereabouts.round == claim->second.round;
  } else if (validate(Roster{.members = {claimed}})) {
    claims_[server] = {claimed, context_->fresh_id(), context_->now + context_->timing().patience(),
                       context_->now};
  }
}

void Moves::advance() {
  const LocalTime now = context_->now;
  context_->link.drop_outdated_redirects();
  if (election_->steerer() != 0) steerer_heard_ = now;
  // With an old disk or none, a server can't tell from its own roster that it has moved.
  const bool lost = now - steerer_heard_ >= context_->timing().patience();
  if (now >= announce_at_ && (lost || own_move())) announce();
  for (auto entry = claims_.begin(); entry != claims_.end();) {
    Claim& claim = entry->second;
    const bool ended = now >= claim.ends;
    if (ended && claim.answered) accept(claim.member);
    if (!ended && now >= claim.call_at) call_roll(claim);
    entry = ended ? claims_.erase(entry) : std::next(entry);
  }
  if (Office* office = election_->office(); office != nullptr && office->roster_saved()) {
    commit(*office);
  }
}

void Moves::announce() {
  announce_at_ = context_->now + context_->timing().takeover;
  const Packed message = own_whereabouts();
  const auto& seeds = election_->seeds();
  const Membership* membership = context_->store.membership();
  const size_t members = membership != nullptr ? membership->seats().size() : 0;
  for (size_t n = 0; n < kToldAtOnce; ++n, ++turn_) {
    if (n < seeds.size()) context_->link.send_at(seeds[turn_ % seeds.size()].control(), 0, message);
    if (n < members && membership->id(turn_ % members) != context_->self) {
      context_->link.send(membership->id(turn_ % members), message);
    }
  }
}

// Only the new address is told the round, so only an answer from there can repeat it.
void Moves::call_roll(Claim& claim) {
  Link& link = context_->link;
  claim.call_at = context_->now + context_->timing().beat();
  link.send(claim.member.id(), Packed(RollCall{}));
  link.send_at(link.port_of(claim.member), claim.member.id(), Packed(RollCall{claim.round}));
}

void Moves::accept(const Member& member) {
  context_->notice(fmt::format("{} has moved to {}", member.name, member.address.text()));
  context_->link.redirect(member);
  context_->link.send(member.id(), own_whereabouts());  // its seeds may not name this server
}

void Moves::commit(Office& office) {
  const bool alone = context_->membership().seats().size() == 1;
  const auto own = reached_ || alone ? own_move() : std::nullopt;
  if (!own && context_->link.redirects().empty()) return;
  Charter charter = context_->membership().charter();
  for (Seat& seat : charter.seats) {
    const ServerId server = seat.member.id();
    seat.member = own && server == context_->self ? *own : *context_->link.find(server);
  }
  office.change_addresses(std::move(charter));
}

}  // namespace sc::quorum
