#include "quorum/desk.h"

#include "quorum/waits.h"
#include "wire/codec.h"

namespace sc::quorum {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostErrands = 8;
constexpr size_t kLongestText = 900;
constexpr Duration kTicketLife = 60s;

bool is_made(const Change& change, const Roster& roster) {
  if (const auto* add = std::get_if<AddMember>(&change)) {
    return std::ranges::count(roster.members, add->member) > 0;
  }
  if (const auto* remove = std::get_if<RemoveMember>(&change)) {
    return std::ranges::count(roster.members, remove->name, &Member::name) == 0;
  }
  return std::get<Settings>(change) == roster.settings;
}

Charter amended(Charter charter, const Change& change, const Followers& followers) {
  if (const auto* add = std::get_if<AddMember>(&change)) {
    const Follower guest = followers.find(add->member.id());
    charter.seats.push_back(
        {add->member, guest.held != 0 ? guest.incarnation : 0, Tenure::joining});
  } else if (const auto* remove = std::get_if<RemoveMember>(&change)) {
    for (Seat& seat : charter.seats) {
      if (seat.member.name == remove->name) seat.tenure = Tenure::leaving;
    }
    charter.forget_empty_anchor_sites();
  } else {
    charter.settings = std::get<Settings>(change);
  }
  return charter;
}

// A member that doesn't offer the level would have to stop, and a silent one may not offer it.
Result<> check_level(uint32_t level, const Context& context, const Followers& followers) {
  const Roster& roster = *context.store.roster();
  if (level == roster.settings.feature_level) return {};
  if (level < roster.settings.feature_level) {
    return fail("the feature level is {}, and never falls", roster.settings.feature_level);
  }
  for (const Member& member : roster.members) {
    if (!followers.heard_within(member.id(), context.timing().takeover)) {
      return fail("{} doesn't answer, so it may not offer feature level {}; start it or remove it",
                  member.name, level);
    }
    if (followers.find(member.id()).feature_level < level) {
      return fail("{} doesn't offer feature level {}; upgrade it first", member.name, level);
    }
  }
  return {};
}

std::string describe(const Change& change) {
  if (const auto* add = std::get_if<AddMember>(&change)) return "adding " + add->member.name;
  if (const auto* remove = std::get_if<RemoveMember>(&change)) return "removing " + remove->name;
  return "changing the settings";
}

}  // namespace

void Desk::on_request(const ForwardedRequest& request, const std::optional<Origin>& forwarder) {
  const ServerId steerer = election_->rumoured_steerer();
  const bool local = std::holds_alternative<AskRoster>(request.request.ask);
  if (!local && !forwarder && steerer != 0 && steerer != context_->self) {
    context_->link.send_any(steerer, Packed(request), context_->now);
    return;
  }
  if (forwarder && !election_->office()) return;
  const AdminReply reply{request.request.nonce, answer(request.request)};
  if (forwarder) {
    context_->link.reply(*forwarder, Packed(ForwardedReply{request.client, reply}));
  } else {
    context_->link.reply_admin(request.client, reply);
  }
}

Desk::Answer Desk::answer(const AdminRequest& request) {
  if (const auto* ask = std::get_if<AskRoster>(&request.ask)) return page(*ask);
  if (const auto* ask = std::get_if<AskRecover>(&request.ask)) {
    if (ask->ticket == 0) return offer_recovery();
    if (!ticket_ || ticket_->value != ask->ticket || context_->now >= ticket_->expires) {
      return outcome(Kind::stale, "the offer to recover has expired");
    }
    return ask->word == Word::never_ran ? found() : recover(ask->word);
  }
  Office* office = election_->office();
  if (!office) {
    const auto wait = reason_to_wait(*context_, *election_);
    return outcome(Kind::pending,
                   wait ? wait->why + "; " + wait->remedy : "no steerer is in office");
  }
  if (const auto* ask = std::get_if<AskChange>(&request.ask)) return change(*ask, *office);
  if (const auto* ask = std::get_if<AskTransfer>(&request.ask)) return transfer(*ask, *office);
  return outcome(Kind::refused, "each server gives only its own status");
}

const Roster* Desk::shown_roster() const {
  const Office* office = election_->office();
  return office != nullptr ? &office->lasting_roster() : context_->store.roster().get();
}

Desk::Answer Desk::page(const AskRoster& ask) {
  const Roster* roster = shown_roster();
  if (!roster) return outcome(Kind::pending, "this server knows no roster yet; ask another");
  auto pieces = cut_into_pieces(encode(*roster));
  return RosterPage{roster->version, std::move(pieces[ask.index < pieces.size() ? ask.index : 0])};
}

Desk::Errand& Desk::errand(uint64_t id, const Office& office) {
  std::erase_if(errands_, [&](const Errand& old) { return old.epoch != office.epoch(); });
  const auto found = std::ranges::find(errands_, id, &Errand::id);
  if (found != errands_.end()) return *found;
  if (errands_.size() == kMostErrands) errands_.pop_front();
  return errands_.emplace_back(Errand{id, office.epoch(), office.beat()});
}

Outcome Desk::change(const AskChange& ask, Office& office) {
  Errand& at_hand = errand(ask.id, office);
  at_hand.assembly.add(ask.piece);
  if (!at_hand.assembly.complete()) return outcome(Kind::pending, "more pieces are needed");
  const auto change = decode<Change>(at_hand.assembly.whole());
  if (!change) return outcome(Kind::refused, "the request is malformed; use a matching release");

  const Roster& roster = *context_->store.roster();
  // No change begins until the last is saved.
  if (at_hand.version != 0 && at_hand.version != roster.version) return outcome(Kind::done);
  if (is_made(*change, roster)) {
    // An opposite request against this version may still be on its way, and must find it stale.
    if (ask.against == roster.version && office.roster_saved()) {
      return carry_out(context_->membership().charter(), at_hand, office);
    }
    // A steerer that has been replaced unawares must not vouch for its roster.
    const bool sure = office.roster_saved() && office.confirmed_after(at_hand.beat);
    return sure ? outcome(Kind::done) : outcome(Kind::pending, "a majority has yet to save it");
  }
  if (!office.roster_saved())
    return outcome(Kind::pending, "a majority has yet to save an earlier change");
  if (ask.against != roster.version) {
    return outcome(Kind::stale, "the roster has changed meanwhile");
  }
  return begin(*change, at_hand, office);
}

Outcome Desk::begin(const Change& change, Errand& errand, Office& office) {
  const Followers& followers = office.followers();
  Charter charter = amended(context_->membership().charter(), change, followers);
  if (const auto sound = validate(charter.roster()); !sound) {
    return outcome(Kind::refused, sound.error());
  }
  if (const auto offered = check_level(charter.settings.feature_level, *context_, followers);
      !offered) {
    return outcome(Kind::refused, offered.error());
  }
  // A change that too few could acknowledge would stop all commits.
  const Membership next(charter);
  const bool viable = next.enough([&](size_t seat) {
    return next.seated_at(seat, followers.find(next.id(seat)).incarnation) &&
           followers.heard_within(next.id(seat), context_->timing().takeover);
  });
  const auto* add = std::get_if<AddMember>(&change);
  if (!viable && add) {
    office.court(add->member);
    return outcome(Kind::pending,
                   fmt::format("a majority would need {}, which doesn't answer at {}; start it",
                               add->member.name, context_->link.port_of(add->member).text()));
  }
  if (!viable) {
    return outcome(Kind::pending,
                   "too few of the remaining members answer to make a majority; start the others, "
                   "or remove those that are down first");
  }
  if (next.find(context_->self)->tenure == Tenure::leaving) return make_way(errand.id, office);

  context_->notice(describe(change));
  return carry_out(std::move(charter), errand, office);
}

Outcome Desk::carry_out(Charter charter, Errand& errand, Office& office) {
  office.change_roster(std::move(charter));
  errand.version = context_->store.roster()->version;
  return outcome(Kind::pending, "a majority has yet to save it");
}

// The successor removes this server, when the client asks again. If it never does, the request
// stays valid, and each copy of it would unseat this server anew.
Outcome Desk::make_way(uint64_t id, const Office& office) {
  if (id == left_for_) return outcome(Kind::stale, "this server has been elected again meanwhile");
  Outcome result = hand_over(0, office);
  if (!election_->office()) left_for_ = id;
  return result;
}

Outcome Desk::transfer(const AskTransfer& ask, const Office& office) {
  if (ask.to == 0 ? office.epoch() > ask.against : ask.to == context_->self) {
    return office.confirmed_after(0) ? outcome(Kind::done)
                                     : outcome(Kind::pending, "the steerer is taking office");
  }
  if (ask.against != office.epoch()) {
    return outcome(Kind::stale, "another steerer has taken over meanwhile");
  }
  if (ask.to != 0 && !context_->store.roster()->find(ask.to)) {
    return outcome(Kind::refused, "that server is no member; see `spanclock member list`");
  }
  if (context_->store.roster()->members.size() == 1) {
    return outcome(Kind::refused, "there is no other server to steer; add one first");
  }
  // Otherwise a client that asks until it gets its way would cause one takeover after another.
  if (ask.to != 0 && ask.to == election_->lately_chosen()) {
    return outcome(Kind::refused,
                   "that server was just chosen, and didn't win the election; check "
                   "that it reaches a majority");
  }
  return hand_over(ask.to, office);
}

Outcome Desk::hand_over(ServerId heir, const Office& office) {
  if (heir == 0) {
    const auto heirs = office.followers().heirs();
    if (heirs.empty()) return outcome(Kind::pending, "no other server is ready to steer");
    heir = heirs.front();
  }
  if (!office.responsive(heir, context_->timing().takeover)) {
    return outcome(Kind::pending, "the next steerer doesn't answer, or hasn't caught up");
  }
  election_->resign(heir, "an operator asked for it");
  return outcome(Kind::pending, "the next steerer is being elected");
}

Desk::Answer Desk::offer_recovery() {
  const Store& store = context_->store;
  if (!store.on_roster()) {
    return outcome(Kind::refused,
                   "this server is on no roster that it knows; ask one that kept its disk");
  }
  const auto members = static_cast<uint32_t>(store.roster()->members.size());
  RecoveryOffer offer{.needed = election_->office() == nullptr,
                      .members = members,
                      .founded = founded(),
                      .stalled = context_->stalled()};
  if (const Office* office = election_->office()) {
    for (const Member& member : store.roster()->members) {
      if (office->followers().heard_within(member.id(), context_->timing().takeover)) {
        ++offer.answering;
      }
    }
  } else if (const auto census = election_->census()) {
    offer.answering = std::min(census->answering, members);
  } else {
    return outcome(Kind::pending, "finding out which servers answer");
  }
  // A repeated question must not void the ticket that its first answer gave.
  const uint64_t signs = election_->signs_of_life();
  const bool reusable = ticket_ && !ticket_->ordered && !ticket_->declared &&
                        ticket_->signs_of_life == signs && ticket_->needed == offer.needed &&
                        ticket_->expires - context_->now > kTicketLife / 2;
  if (!reusable) ticket_ = {context_->fresh_id(), signs, context_->now + kTicketLife, offer.needed};
  if (const Office* office = election_->office()) ticket_->beat = office->beat();
  offer.ticket = ticket_->value;
  return offer;
}

bool Desk::founded() const {
  const Head& head = context_->store.head();
  return !head.payload.empty() && !head.payload_waits;
}

// Nothing, once the word has passed the test.
std::optional<Outcome> Desk::test(Word word, const Watch& watch) const {
  if (const auto objection = watch.objection(word)) return outcome(Kind::refused, *objection);
  if (!watch.listened) return outcome(Kind::pending, "listening to what the hosts say");
  return std::nullopt;
}

Outcome Desk::found() {
  if (founded()) return outcome(Kind::done);
  Office* office = election_->office();
  if (!office) return outcome(Kind::stale, "the steerer has changed");
  const Head& head = context_->store.head();
  if (head.payload.empty() && head.word != Word::never_ran) {
    const Watch watch = office->followers().watch().value_or(Watch{});
    if (auto failed = test(Word::never_ran, watch)) return *failed;
    office->declare(Word::never_ran);
  }
  return outcome(Kind::pending, "the first frame has yet to be saved");
}

Outcome Desk::order(Word word) {
  if (!ticket_->needed || ticket_->signs_of_life != election_->signs_of_life()) {
    return outcome(Kind::stale, "the cluster has changed since the offer to recover");
  }
  const Watch watch = election_->census().value_or(Census{}).watch;
  if (const auto objection = watch.objection(word)) {
    if (std::exchange(ticket_->ordered, false)) election_->order_recovery(context_->now);
    return outcome(Kind::refused, *objection);
  }
  if (!std::exchange(ticket_->ordered, true)) election_->order_recovery(ticket_->expires);
  return outcome(Kind::pending,
                 "listening to the hosts, and electing a steerer from the servers that answer");
}

Outcome Desk::recover(Word word) {
  Office* office = election_->office();
  if (!office) return order(word);
  if (!ticket_->needed && ticket_->signs_of_life != election_->signs_of_life()) {
    return outcome(Kind::stale, "the cluster has changed since the offer to recover");
  }
  if (office->doubted()) {
    election_->resign(0, "no majority answers, and an operator asks for a recovery");
    return outcome(Kind::stale, "the steerer has lost its majority");
  }
  if (!office->confirmed_after(ticket_->needed ? 0 : ticket_->beat)) {
    return outcome(Kind::pending, "finding out whether a majority still answers the steerer");
  }
  if (!office->roster_saved()) return outcome(Kind::pending, "a majority has yet to save it");
  const auto watch = office->followers().watch();
  if (word != Word::none && watch && !ticket_->declared) {
    if (auto failed = test(word, *watch)) return *failed;
    if (word == Word::hosts_gone_walls_right && founded() && !office->followers().reckoned()) {
      return outcome(Kind::refused,
                     "most servers can't measure the outage: their wall clocks have gone back, or "
                     "their disks hold no span; correct the clocks, or leave out "
                     "--trust-wall-clocks");
    }
    ticket_->declared = true;
    office->declare(word);
  }
  return office->declaration_committed()
             ? outcome(Kind::done)
             : outcome(Kind::pending, "a majority has yet to hear of it");
}

Outcome Desk::outcome(Outcome::Kind kind, std::string text) const {
  const Store& store = context_->store;
  text.resize(std::min(text.size(), kLongestText));
  return {kind, std::move(text), store.roster() ? store.roster()->version : 0,
          store.head().position.epoch};
}

}  // namespace sc::quorum
