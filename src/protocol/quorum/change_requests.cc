#include "protocol/quorum/change_requests.h"

#include "common/wire/codec.h"

namespace sc::quorum {
namespace {

using Kind = Outcome::Kind;

// A forgotten change is put together again when its sender repeats it.
constexpr size_t kMostPendingChanges = 8;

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
    configuration.settings = configuration.roster().with(std::get<Settings>(change)).settings;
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

ChangeRequests::PendingChange& ChangeRequests::pending(uint64_t id, const Leader& leader) {
  std::erase_if(pending_changes_,
                [&](const PendingChange& old) { return old.epoch != leader.epoch(); });
  const auto found = std::ranges::find(pending_changes_, id, &PendingChange::id);
  if (found != pending_changes_.end()) return *found;
  if (pending_changes_.size() == kMostPendingChanges) pending_changes_.pop_front();
  return pending_changes_.emplace_back(PendingChange{id, leader.epoch(), leader.beat()});
}

Outcome ChangeRequests::change(const AskChange& ask, Leader& leader) {
  PendingChange& at_hand = pending(ask.id, leader);
  at_hand.assembly.add(ask.piece);
  if (!at_hand.assembly.complete()) return {Kind::pending, "more pieces are needed"};
  const auto change = decode<Change>(at_hand.assembly.whole());
  if (!change) return {Kind::refused, "the request is malformed; use a matching release"};

  const Roster& roster = *context_->store.roster();
  // The roster has moved on from this change, so it was saved: no change begins before that.
  if (at_hand.version != 0 && at_hand.version != roster.version) return {Kind::done};
  // A version that was never saved is no fence against a late request, which may name this one.
  if (ask.against > roster.version) return {Kind::stale, "the roster has changed meanwhile"};
  if (at_hand.version != 0 || is_made(*change, roster)) {
    // Nothing needs changing, but the version must rise. An opposite request against this version
    // may still be on its way, and would otherwise undo what is about to be acknowledged.
    if (at_hand.version == 0 && leader.roster_saved()) {
      // The last change may have been this request's own. Replays of older ones must cost nothing.
      if (ask.against + 1 < roster.version)
        return {Kind::stale, "the roster has changed meanwhile"};
      return carry_out(context_->membership().configuration(), at_hand, leader);
    }
    // This steerer may have been replaced without knowing it. As for a read in Raft, a majority
    // must first answer a heartbeat that was sent after the request arrived.
    const bool sure = leader.roster_saved() && leader.confirmed_after(at_hand.beat);
    return sure ? Outcome{Kind::done} : Outcome{Kind::pending, "a majority has yet to save it"};
  }
  if (!leader.roster_saved())
    return {Kind::pending, "a majority has yet to save an earlier change"};
  if (ask.against != roster.version) {
    return {Kind::stale, "the roster has changed meanwhile"};
  }
  return begin(*change, at_hand, leader);
}

Outcome ChangeRequests::begin(const Change& change, PendingChange& pending, Leader& leader) {
  const Followers& followers = leader.followers();
  Configuration configuration = amended(context_->membership().configuration(), change, followers);
  auto sound = check_level(configuration.settings.feature_level, *context_, followers);
  if (sound) sound = validate_change(*context_->store.roster(), configuration.roster());
  if (!sound) return {Kind::refused, sound.error()};
  // A change that too few could acknowledge would stop all commits.
  const Membership next(configuration);
  const bool viable = next.enough([&](size_t seat) {
    return next.seated_at(seat, followers.find(next.id(seat)).incarnation) &&
           followers.heard_within(next.id(seat), context_->timing().takeover);
  });
  const auto* add = std::get_if<AddMember>(&change);
  if (!viable && add) {
    leader.add_learner(add->member);
    return {Kind::pending,
            fmt::format("a majority would need {}, which doesn't answer at {}; start it",
                        add->member.name, context_->transport.port_of(add->member).text())};
  }
  if (!viable) {
    return {Kind::pending,
            "too few of the remaining members answer to make a majority; start the others, "
            "or remove those that are down first"};
  }
  if (next.find(context_->self)->transition == Transition::leaving)
    return make_way(pending.id, leader);

  context_->notice(describe(change));
  return carry_out(std::move(configuration), pending, leader);
}

Outcome ChangeRequests::carry_out(Configuration configuration, PendingChange& pending,
                                  Leader& leader) {
  leader.change_roster(std::move(configuration));
  pending.version = context_->store.roster()->version;
  return {Kind::pending, "a majority has yet to save it"};
}

// A steerer doesn't remove itself. It resigns, and its successor gets the client's next copy of the
// request. It resigns only once for each request, or replays of an abandoned one would unseat it
// whenever it was elected.
Outcome ChangeRequests::make_way(uint64_t id, const Leader& leader) {
  if (id == left_for_) return {Kind::stale, "this server has been elected again meanwhile"};
  Outcome result = hand_over(0, leader);
  if (!election_->leader()) left_for_ = id;
  return result;
}

Outcome ChangeRequests::transfer(const AskTransfer& ask, const Leader& leader) {
  if (ask.to == 0 ? leader.epoch() > ask.against : ask.to == context_->self) {
    return leader.confirmed_after(0) ? Outcome{Kind::done}
                                     : Outcome{Kind::pending, "the steerer is taking office"};
  }
  if (ask.against != leader.epoch()) {
    return {Kind::stale, "another steerer has taken over meanwhile"};
  }
  if (ask.to != 0 && !context_->store.roster()->find(ask.to)) {
    return {Kind::refused, "that server is no member; see `spanclock member list`"};
  }
  if (context_->store.roster()->members.size() == 1) {
    return {Kind::refused, "there is no other server to steer; add one first"};
  }
  // Otherwise a client that asks until it gets its way would cause one takeover after another.
  if (ask.to != 0 && ask.to == election_->recent_transferee()) {
    return {Kind::refused,
            "that server was just chosen, and didn't win the election; check "
            "that it reaches a majority"};
  }
  return hand_over(ask.to, leader);
}

Outcome ChangeRequests::hand_over(ServerId successor, const Leader& leader) {
  if (successor == 0) {
    const auto successors = leader.followers().successors();
    if (successors.empty()) return {Kind::pending, "no other server is ready to steer"};
    successor = successors.front();
  }
  if (!leader.responsive(successor, context_->timing().takeover)) {
    return {Kind::pending, "the next steerer doesn't answer, or hasn't caught up"};
  }
  election_->resign(successor, "an operator asked for it");
  return {Kind::pending, "the next steerer is being elected"};
}

}  // namespace sc::quorum
