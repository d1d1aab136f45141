#include "quorum/campaign.h"

#include "quorum/recovery_epoch.h"

namespace sc::quorum {
namespace {

// This many meet every majority.
constexpr size_t blocking(size_t members) { return members - majority_of(members) + 1; }

}  // namespace

Campaign::Campaign(Context& context, const Candidacy& candidacy)
    : context_(&context),
      candidacy_(candidacy),
      membership_(context.store.head().membership),
      round_(context.fresh_id()),
      own_seat_(context.membership().seat_of(context.self).value()),
      pre_vote_(context.membership().seats().size()),
      votes_(pre_vote_.size()),
      started_(context.now) {
  enter(Stage::pre_vote);
}

void Campaign::enter(Stage stage) {
  stage_ = stage;
  deadline_ = context_->now + context_->timing().longest_round_trip();
  requests_sent_ = 0;
  cast_own_vote();
  request_votes();
}

void Campaign::request_votes() {
  const Membership& membership = context_->membership();
  const Answers& answers = voting() ? votes_ : pre_vote_;
  const Head& head = context_->store.head();
  const Packed message(VoteRequest{round_, stage_, epoch_, candidacy_.rank, candidacy_.resigned,
                                   head.position, head.history});
  std::vector<ServerId> relays;
  for (size_t seat = 0; seat < pre_vote_.size(); ++seat) {
    if (pre_vote_[seat] && seat != own_seat_) relays.push_back(membership.id(seat));
  }
  for (size_t seat = 0; seat < answers.size(); ++seat) {
    const auto& answer = answers[seat];
    const bool settled = backs(answers, seat) && answer->result == VoteResult::granted;
    // An order goes by what the servers hear now.
    if (seat == own_seat_ || (settled && (voting() || !candidacy_.forced))) continue;
    context_->transport.send_any(membership.id(seat), message, context_->now);
    if (!answer && requests_sent_ > 0 && !relays.empty()) {
      context_->transport.send(membership.id(seat), message,
                               relays[context_->random.below(relays.size())]);
    }
  }
  request_at_ = context_->now + context_->timing().turn() * (1 << std::min(requests_sent_++, 3U));
}

// The candidate promises the epoch only once it has won. A failed attempt thus leaves it free to
// follow the steerer that it meant to replace, or to vote for a rival.
void Campaign::cast_own_vote() {
  const Store& store = context_->store;
  const HardState& own = store.state();
  VoteResult result = store.result_of_pre_vote();
  if (voting()) result = own.promised < epoch_ ? store.result_of_vote(epoch_) : VoteResult::refused;
  (voting() ? votes_ : pre_vote_)[own_seat_] = {result,
                                                own.incarnation,
                                                own.promised,
                                                own.ceiling,
                                                {},
                                                own.known_saved,
                                                0,
                                                false,
                                                context_->watch().value_or(Watch{})};
}

void Campaign::on_reply(const VoteReply& reply, const Origin& origin) {
  if (reply.round != round_ || reply.stage != stage_ || outdated()) return;
  const auto seat = context_->membership().seat_of(origin.server);
  if (!seat) return;
  const Timing timing = context_->timing();
  if (const auto* heard = std::get_if<ChangesHeard>(&reply.heard))
    context_->store.hear({heard->changes});
  if (reply.contacted) context_->note_contact();
  if (origin.via != 0) {
    context_->transport.use_relay(origin.server, origin.via,
                                  context_->now + timing.longest_round_trip());
  }
  const Answer answer{reply.result,
                      reply.incarnation,
                      reply.promised,
                      reply.ceiling,
                      reply.newer ? reply.newer->position : Position{},
                      reply.known_saved,
                      reply.steerer(),
                      reply.seated,
                      reply.watch.value_or(Watch{})};
  if (!voting()) {
    pre_vote_[*seat] = answer;
    return;
  }
  // Only those that were polled may make up a recovery. They were then all alive at one instant,
  // so no earlier incarnation of theirs can be helping a rival.
  const bool pre_voted = pre_vote_[*seat] && pre_vote_[*seat]->incarnation == reply.incarnation;
  if (kind_ != ElectionKind::majority && !pre_voted) return;
  if (votes_[*seat] && votes_[*seat]->result == VoteResult::granted) return;
  votes_[*seat] = answer;
  if (reply.result == VoteResult::saving) {
    deadline_ = context_->now + timing.longest_round_trip();
  } else if (reply.result == VoteResult::refused && reply.promised >= epoch_) {
    deadline_ = std::min(deadline_, context_->now + timing.takeover);
  }
}

bool Campaign::backs(const Answers& answers, size_t seat) const {
  const auto& answer = answers[seat];
  return answer && answer->result != VoteResult::refused &&
         answer->held <= context_->store.head().position;
}

bool Campaign::qualifies(const Answers& answers, ElectionKind kind) const {
  const Membership& membership = context_->membership();
  const auto backing = [&](size_t seat) { return backs(answers, seat); };
  const auto seated = [&](size_t seat) {
    return backing(seat) && membership.seated_at(seat, answers[seat]->incarnation);
  };
  const auto voted = [&](size_t seat) {
    return backing(seat) && answers[seat]->result == VoteResult::granted;
  };
  switch (kind) {
    case ElectionKind::majority:
      return membership.enough([&](size_t seat) { return seated(seat) && voted(seat); });
    case ElectionKind::blocking_set:
      return membership.enough(seated, blocking) && membership.enough(voted);
    case ElectionKind::disks:
      return membership.enough(backing, nearly_all) && membership.enough(voted);
    case ElectionKind::forced:
      for (size_t seat = 0; seat < answers.size(); ++seat) {
        if (pre_vote_[seat] && !voted(seat)) return membership.enough(voted);
      }
      return true;
  }
  return false;
}

bool Campaign::roster_lost() const {
  return context_->store.contradicted() || std::ranges::any_of(pre_vote_, [&](const auto& answer) {
           return answer && answer->known_saved.roster_version > context_->store.roster()->version;
         });
}

Watch Campaign::watch() const {
  Watch all{.listened = true};
  for (const auto& answer : pre_vote_) {
    if (answer) all.add(answer->watch);
  }
  return all;
}

// Each commit reaches a seated majority. Seated servers that meet every majority therefore hold the
// last one, and none can follow without them.
bool Campaign::seats_block(const Answers& answers) const {
  const Membership& membership = context_->membership();
  const auto seated_backer = [&](size_t seat) {
    return backs(answers, seat) && membership.seated_at(seat, answers[seat]->incarnation);
  };
  return membership.enough(seated_backer, blocking) && !roster_lost();
}

bool Campaign::others_stopped() const {
  const Watch all = watch();
  return !all.fed && (all.listened || seats_block(pre_vote_));
}

Loss Campaign::loss() const {
  if (kind_ < ElectionKind::disks) return Loss::none;
  if (kind_ == ElectionKind::forced) return seats_block(votes_) ? Loss::none : Loss::any;
  const Head& head = context_->store.head();
  const bool missed = std::ranges::any_of(pre_vote_, [&](const auto& answer) {
    return answer && answer->known_saved.position > head.position;
  });
  const auto kept = [&](size_t seat) {
    return pre_vote_[seat] && !pre_vote_[seat]->known_saved.blank;
  };
  if (missed || !context_->membership().enough(kept, blocking)) return Loss::any;
  // The first payload is durable, so none was committed if the disks have none.
  return head.payload.empty() ? Loss::none : Loss::unsaved;
}

// This register may have lost its seats with its disk. A majority that kept theirs loses no frames.
bool Campaign::others_kept_seats() const {
  const auto seated = [&](size_t seat) { return pre_vote_[seat] && pre_vote_[seat]->seated; };
  return !candidacy_.forced && context_->membership().enough(seated);
}

// For hosts and servers that could show the disks to be old.
bool Campaign::has_listened() const { return context_->now >= context_->listens_until; }

std::optional<ElectionKind> Campaign::kind_by_pre_vote() const {
  const Store& store = context_->store;
  // Seats that came from going on by the disks are worth no more than those disks.
  const bool seats_count = !store.contradicted() || !store.head().untried();
  if (seats_count && qualifies(pre_vote_, ElectionKind::majority)) {
    return store.seated() ? std::optional{ElectionKind::majority} : std::nullopt;
  }
  bool all_answered = true;
  for (size_t seat = 0; seat < pre_vote_.size(); ++seat) {
    if (pre_vote_[seat] && !backs(pre_vote_, seat)) return std::nullopt;
    all_answered = all_answered && pre_vote_[seat];
  }
  // A worse mandate is taken only once the slower servers have had time to make up a better one.
  if (!all_answered && !had_time()) return std::nullopt;
  if (seats_count && qualifies(pre_vote_, ElectionKind::blocking_set))
    return ElectionKind::blocking_set;
  if (seats_count && others_kept_seats()) return std::nullopt;
  if (qualifies(pre_vote_, ElectionKind::disks) && !roster_lost()) {
    return has_listened() ? std::optional{ElectionKind::disks} : std::nullopt;
  }
  const bool waited = context_->now >= started_ + context_->timing().quorum_check();
  if (candidacy_.forced && (all_answered || waited) && others_stopped())
    return ElectionKind::forced;
  return std::nullopt;
}

bool Campaign::skips_epochs() const {
  const Head& head = context_->store.head();
  const bool founding = kind_ == ElectionKind::disks && head.history.resumed_in == 0;
  // An epoch far ahead of the register may be a stray's, which counts on from there.
  const bool foreign = epoch_ > advanced(head.position.epoch, 10 * kEpochReserve);
  return (kind_ >= ElectionKind::disks && !founding) || foreign;
}

void Campaign::consider_pre_vote(bool rival) {
  const auto kind = kind_by_pre_vote();
  if (!kind) return;
  // Two votes at once would split the voters, so give the rival time to call its own. It has no
  // order, though.
  rival = rival && *kind != ElectionKind::forced;
  if (rival && yield_until_ == kNever) {
    const Timing timing = context_->timing();
    yield_until_ = context_->now + std::min(context_->now - started_, timing.takeover) +
                   timing.turn() * (1 + candidacy_.rank % 8);
    deadline_ = std::max(deadline_, yield_until_ + timing.turn());
  }
  if (rival && context_->now < yield_until_) return;
  kind_ = *kind;
  for (const auto& answer : pre_vote_) {
    if (!answer) continue;
    // A new incarnation doesn't know what it promised, only what it had reserved.
    const bool recovery = kind_ != ElectionKind::majority;
    epoch_ = std::max({epoch_, answer->promised, recovery ? answer->ceiling : 0});
  }
  if (context_->store.head().untried() || kind_ >= ElectionKind::disks) {
    epoch_ = std::max(epoch_, context_->store.state().heard.epoch);
  }
  epoch_ =
      skips_epochs() ? recovery_epoch(epoch_, context_->wall, context_->random) : advanced(epoch_);
  context_->store.reserve(epoch_);
  enter(Stage::vote);
}

std::optional<ElectionResult> Campaign::count_votes() const {
  if (!backs(votes_, own_seat_) || !qualifies(votes_, kind_)) return std::nullopt;
  ElectionResult won{epoch_, kind_, loss(), {}};
  for (size_t seat = 0; seat < votes_.size(); ++seat) {
    won.voters.push_back(backs(votes_, seat) ? votes_[seat]->incarnation : 0);
  }
  return won;
}

std::optional<ElectionResult> Campaign::advance(bool catching_up, bool rival) {
  cast_own_vote();
  if (!voting() && candidacy_.forced && !watch().listened) {
    deadline_ =
        std::max(deadline_, std::min(context_->now + context_->timing().longest_round_trip(),
                                     started_ + 2 * kHostsReturnIn));
  }
  if (!voting() && !catching_up) consider_pre_vote(rival);
  if (voting()) {
    if (auto won = count_votes()) return won;
    if (votes_[own_seat_]->result == VoteResult::saving) {
      deadline_ = context_->now + context_->timing().longest_round_trip();
    }
  }
  if (context_->now >= request_at_) request_votes();
  return std::nullopt;
}

LocalTime Campaign::next_timer() const {
  return std::min(request_at_, context_->now + context_->timing().turn());
}

Turnout Campaign::turnout() const {
  const Membership& membership = context_->membership();
  Turnout turnout{.roster_lost = roster_lost(), .watch = watch()};
  for (size_t seat = 0; seat < pre_vote_.size(); ++seat) {
    if (!pre_vote_[seat]) {
      turnout.silent.push_back(membership.id(seat));
      continue;
    }
    ++turnout.answering;
    if (membership.seated_at(seat, pre_vote_[seat]->incarnation)) ++turnout.seated;
    if (pre_vote_[seat]->steerer != 0) turnout.steerer = pre_vote_[seat]->steerer;
    if (votes_[seat].value_or(*pre_vote_[seat]).result > VoteResult::granted)
      turnout.votes_unsaved = true;
  }
  return turnout;
}

}  // namespace sc::quorum
