#include "quorum/admin_handler.h"

#include "quorum/waits.h"
#include "wire/codec.h"

namespace sc::quorum {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostPendingChanges = 8;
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

Configuration amended(Configuration configuration, const Change& change,
                      const Followers& followers) {
  if (const auto* add = std::get_if<AddMember>(&change)) {
    const Follower learner = followers.find(add->member.id());
    configuration.seats.push_back(
        {add->member, learner.held != 0 ? learner.incarnation : 0, Transition::joining});
  } else if (const auto* remove = std::get_if<RemoveMember>(&change)) {
    for (Seat& seat : configuration.seats) {
      if (seat.member.name == remove->name) seat.transition = Transition::leaving;
    }
    configuration.forget_empty_anchor_sites();
  } else {
    configuration.settings = std::get<Settings>(change);
  }
  return configuration;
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

void AdminHandler::on_request(const ForwardedRequest& request,
                              const std::optional<Origin>& forwarder) {
  const ServerId steerer = election_->known_steerer();
  const bool local = std::holds_alternative<AskRoster>(request.request.ask);
  if (!local && !forwarder && steerer != 0 && steerer != context_->self) {
    context_->transport.send_any(steerer, Packed(request), context_->now);
    return;
  }
  if (forwarder && !election_->leader()) return;
  const AdminReply reply{request.request.nonce, answer(request.request)};
  if (forwarder) {
    context_->transport.reply(*forwarder, Packed(ForwardedReply{request.client, reply}));
  } else {
    context_->transport.reply_admin(request.client, reply);
  }
}

AdminHandler::Answer AdminHandler::answer(const AdminRequest& request) {
  if (const auto* ask = std::get_if<AskRoster>(&request.ask)) return page(*ask);
  if (const auto* ask = std::get_if<AskRecover>(&request.ask)) {
    if (ask->ticket == 0) return offer_recovery();
    if (!ticket_ || ticket_->value != ask->ticket || context_->now >= ticket_->expires) {
      return outcome(Kind::stale, "the offer to recover has expired");
    }
    return ask->word == Word::never_ran ? found() : recover(ask->word);
  }
  Leader* leader = election_->leader();
  if (!leader) {
    const auto wait = reason_to_wait(*context_, *election_);
    return outcome(Kind::pending,
                   wait ? wait->why + "; " + wait->remedy : "no steerer is in office");
  }
  if (const auto* ask = std::get_if<AskChange>(&request.ask)) return change(*ask, *leader);
  if (const auto* ask = std::get_if<AskTransfer>(&request.ask)) return transfer(*ask, *leader);
  return outcome(Kind::refused, "each server gives only its own status");
}

const Roster* AdminHandler::shown_roster() const {
  const Leader* leader = election_->leader();
  return leader != nullptr ? &leader->lasting_roster() : context_->store.roster().get();
}

AdminHandler::Answer AdminHandler::page(const AskRoster& ask) {
  const Roster* roster = shown_roster();
  if (!roster) return outcome(Kind::pending, "this server knows no roster yet; ask another");
  auto pieces = cut_into_pieces(encode(*roster));
  return RosterPage{roster->version, std::move(pieces[ask.index < pieces.size() ? ask.index : 0])};
}

AdminHandler::PendingChange& AdminHandler::pending(uint64_t id, const Leader& leader) {
  std::erase_if(pending_changes_,
                [&](const PendingChange& old) { return old.epoch != leader.epoch(); });
  const auto found = std::ranges::find(pending_changes_, id, &PendingChange::id);
  if (found != pending_changes_.end()) return *found;
  if (pending_changes_.size() == kMostPendingChanges) pending_changes_.pop_front();
  return pending_changes_.emplace_back(PendingChange{id, leader.epoch(), leader.beat()});
}

Outcome AdminHandler::change(const AskChange& ask, Leader& leader) {
  PendingChange& at_hand = pending(ask.id, leader);
  at_hand.assembly.add(ask.piece);
  if (!at_hand.assembly.complete()) return outcome(Kind::pending, "more pieces are needed");
  const auto change = decode<Change>(at_hand.assembly.whole());
  if (!change) return outcome(Kind::refused, "the request is malformed; use a matching release");

  const Roster& roster = *context_->store.roster();
  // No change begins until the last is saved.
  if (at_hand.version != 0 && at_hand.version != roster.version) return outcome(Kind::done);
  if (is_made(*change, roster)) {
    // An opposite request against this version may still be on its way, and must find it stale.
    if (ask.against == roster.version && leader.roster_saved()) {
      return carry_out(context_->membership().configuration(), at_hand, leader);
    }
    // A steerer that has been replaced unawares must not vouch for its roster.
    const bool sure = leader.roster_saved() && leader.confirmed_after(at_hand.beat);
    return sure ? outcome(Kind::done) : outcome(Kind::pending, "a majority has yet to save it");
  }
  if (!leader.roster_saved())
    return outcome(Kind::pending, "a majority has yet to save an earlier change");
  if (ask.against != roster.version) {
    return outcome(Kind::stale, "the roster has changed meanwhile");
  }
  return begin(*change, at_hand, leader);
}

Outcome AdminHandler::begin(const Change& change, PendingChange& pending, Leader& leader) {
  const Followers& followers = leader.followers();
  Configuration configuration = amended(context_->membership().configuration(), change, followers);
  if (const auto sound = validate(configuration.roster()); !sound) {
    return outcome(Kind::refused, sound.error());
  }
  if (const auto offered = check_level(configuration.settings.feature_level, *context_, followers);
      !offered) {
    return outcome(Kind::refused, offered.error());
  }
  // A change that too few could acknowledge would stop all commits.
  const Membership next(configuration);
  const bool viable = next.enough([&](size_t seat) {
    return next.seated_at(seat, followers.find(next.id(seat)).incarnation) &&
           followers.heard_within(next.id(seat), context_->timing().takeover);
  });
  const auto* add = std::get_if<AddMember>(&change);
  if (!viable && add) {
    leader.add_learner(add->member);
    return outcome(Kind::pending,
                   fmt::format("a majority would need {}, which doesn't answer at {}; start it",
                               add->member.name, context_->transport.port_of(add->member).text()));
  }
  if (!viable) {
    return outcome(Kind::pending,
                   "too few of the remaining members answer to make a majority; start the others, "
                   "or remove those that are down first");
  }
  if (next.find(context_->self)->transition == Transition::leaving)
    return make_way(pending.id, leader);

  context_->notice(describe(change));
  return carry_out(std::move(configuration), pending, leader);
}

Outcome AdminHandler::carry_out(Configuration configuration, PendingChange& pending,
                                Leader& leader) {
  leader.change_roster(std::move(configuration));
  pending.version = context_->store.roster()->version;
  return outcome(Kind::pending, "a majority has yet to save it");
}

// The successor removes this server, when the client asks again. If it never does, the request
// stays valid, and each copy of it would unseat this server anew.
Outcome AdminHandler::make_way(uint64_t id, const Leader& leader) {
  if (id == left_for_) return outcome(Kind::stale, "this server has been elected again meanwhile");
  Outcome result = hand_over(0, leader);
  if (!election_->leader()) left_for_ = id;
  return result;
}

Outcome AdminHandler::transfer(const AskTransfer& ask, const Leader& leader) {
  if (ask.to == 0 ? leader.epoch() > ask.against : ask.to == context_->self) {
    return leader.confirmed_after(0) ? outcome(Kind::done)
                                     : outcome(Kind::pending, "the steerer is taking office");
  }
  if (ask.against != leader.epoch()) {
    return outcome(Kind::stale, "another steerer has taken over meanwhile");
  }
  if (ask.to != 0 && !context_->store.roster()->find(ask.to)) {
    return outcome(Kind::refused, "that server is no member; see `spanclock member list`");
  }
  if (context_->store.roster()->members.size() == 1) {
    return outcome(Kind::refused, "there is no other server to steer; add one first");
  }
  // Otherwise a client that asks until it gets its way would cause one takeover after another.
  if (ask.to != 0 && ask.to == election_->recent_transferee()) {
    return outcome(Kind::refused,
                   "that server was just chosen, and didn't win the election; check "
                   "that it reaches a majority");
  }
  return hand_over(ask.to, leader);
}

Outcome AdminHandler::hand_over(ServerId successor, const Leader& leader) {
  if (successor == 0) {
    const auto successors = leader.followers().successors();
    if (successors.empty()) return outcome(Kind::pending, "no other server is ready to steer");
    successor = successors.front();
  }
  if (!leader.responsive(successor, context_->timing().takeover)) {
    return outcome(Kind::pending, "the next steerer doesn't answer, or hasn't caught up");
  }
  election_->resign(successor, "an operator asked for it");
  return outcome(Kind::pending, "the next steerer is being elected");
}

AdminHandler::Answer AdminHandler::offer_recovery() {
  const Store& store = context_->store;
  if (!store.on_roster()) {
    return outcome(Kind::refused,
                   "this server is on no roster that it knows; ask one that kept its disk");
  }
  const auto members = static_cast<uint32_t>(store.roster()->members.size());
  RecoveryOffer offer{.needed = election_->leader() == nullptr,
                      .members = members,
                      .founded = founded(),
                      .stalled = context_->stalled()};
  if (const Leader* leader = election_->leader()) {
    for (const Member& member : store.roster()->members) {
      if (leader->followers().heard_within(member.id(), context_->timing().takeover)) {
        ++offer.answering;
      }
    }
  } else if (const auto turnout = election_->turnout()) {
    offer.answering = std::min(turnout->answering, members);
  } else {
    return outcome(Kind::pending, "finding out which servers answer");
  }
  // A repeated question must not void the ticket that its first answer gave.
  const uint64_t signs = election_->signs_of_life();
  const bool reusable = ticket_ && !ticket_->forced && !ticket_->declared &&
                        ticket_->signs_of_life == signs && ticket_->needed == offer.needed &&
                        ticket_->expires - context_->now > kTicketLife / 2;
  if (!reusable) ticket_ = {context_->fresh_id(), signs, context_->now + kTicketLife, offer.needed};
  if (const Leader* leader = election_->leader()) ticket_->beat = leader->beat();
  offer.ticket = ticket_->value;
  return offer;
}

bool AdminHandler::founded() const {
  const Head& head = context_->store.head();
  return !head.payload.empty() && !head.payload_waits;
}

// Nothing, once the word has passed the test.
std::optional<Outcome> AdminHandler::test(Word word, const Watch& watch) const {
  if (const auto objection = watch.objection(word)) return outcome(Kind::refused, *objection);
  if (!watch.listened) return outcome(Kind::pending, "listening to what the hosts say");
  return std::nullopt;
}

Outcome AdminHandler::found() {
  if (founded()) return outcome(Kind::done);
  Leader* leader = election_->leader();
  if (!leader) return outcome(Kind::stale, "the steerer has changed");
  const Head& head = context_->store.head();
  if (head.payload.empty() && head.word != Word::never_ran) {
    const Watch watch = leader->followers().watch().value_or(Watch{});
    if (auto failed = test(Word::never_ran, watch)) return *failed;
    leader->declare(Word::never_ran);
  }
  return outcome(Kind::pending, "the first frame has yet to be saved");
}

Outcome AdminHandler::force(Word word) {
  if (!ticket_->needed || ticket_->signs_of_life != election_->signs_of_life()) {
    return outcome(Kind::stale, "the cluster has changed since the offer to recover");
  }
  const Watch watch = election_->turnout().value_or(Turnout{}).watch;
  if (const auto objection = watch.objection(word)) {
    if (std::exchange(ticket_->forced, false)) election_->force_election(context_->now);
    return outcome(Kind::refused, *objection);
  }
  if (!std::exchange(ticket_->forced, true)) election_->force_election(ticket_->expires);
  return outcome(Kind::pending,
                 "listening to the hosts, and electing a steerer from the servers that answer");
}

Outcome AdminHandler::recover(Word word) {
  Leader* leader = election_->leader();
  if (!leader) return force(word);
  if (!ticket_->needed && ticket_->signs_of_life != election_->signs_of_life()) {
    return outcome(Kind::stale, "the cluster has changed since the offer to recover");
  }
  if (leader->lacks_majority()) {
    election_->resign(0, "no majority answers, and an operator asks for a recovery");
    return outcome(Kind::stale, "the steerer has lost its majority");
  }
  if (!leader->confirmed_after(ticket_->needed ? 0 : ticket_->beat)) {
    return outcome(Kind::pending, "finding out whether a majority still answers the steerer");
  }
  if (!leader->roster_saved()) return outcome(Kind::pending, "a majority has yet to save it");
  const auto watch = leader->followers().watch();
  if (word != Word::none && watch && !ticket_->declared) {
    if (auto failed = test(word, *watch)) return *failed;
    if (word == Word::hosts_gone_walls_right && founded() && !leader->followers().wall_bound()) {
      return outcome(Kind::refused,
                     "most servers can't measure the outage: their wall clocks have gone back, or "
                     "their disks hold no span; correct the clocks, or leave out "
                     "--trust-wall-clocks");
    }
    ticket_->declared = true;
    leader->declare(word);
  }
  return leader->declaration_committed()
             ? outcome(Kind::done)
             : outcome(Kind::pending, "a majority has yet to hear of it");
}

Outcome AdminHandler::outcome(Outcome::Kind kind, std::string text) const {
  const Store& store = context_->store;
  text.resize(std::min(text.size(), kLongestText));
  return {kind, std::move(text), store.roster() ? store.roster()->version : 0,
          store.head().position.epoch};
}

}  // namespace sc::quorum
