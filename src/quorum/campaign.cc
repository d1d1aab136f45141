#include "quorum/campaign.h"

#include "quorum/leap.h"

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
      poll_(context.membership().seats().size()),
      votes_(poll_.size()),
      started_(context.now) {
  enter(Stage::poll);
}

void Campaign::enter(Stage stage) {
  stage_ = stage;
  deadline_ = context_->now + context_->timing().patience();
  canvasses_ = 0;
  cast_own_ballot();
  canvass();
}

void Campaign::canvass() {
  const Membership& membership = context_->membership();
  const Answers& answers = voting() ? votes_ : poll_;
  const Head& head = context_->store.head();
  const Packed message(Canvass{round_, stage_, epoch_, candidacy_.rank, candidacy_.resigned,
                               head.position, head.lineage});
  std::vector<ServerId> relays;
  for (size_t seat = 0; seat < poll_.size(); ++seat) {
    if (poll_[seat] && seat != own_seat_) relays.push_back(membership.id(seat));
  }
  for (size_t seat = 0; seat < answers.size(); ++seat) {
    const auto& answer = answers[seat];
    const bool settled = backs(answers, seat) && answer->verdict == Verdict::granted;
    // An order goes by what the servers hear now.
    if (seat == own_seat_ || (settled && (voting() || !candidacy_.ordered))) continue;
    context_->link.send_any(membership.id(seat), message, context_->now);
    if (!answer && canvasses_ > 0 && !relays.empty()) {
      context_->link.send(membership.id(seat), message,
                          relays[context_->random.below(relays.size())]);
    }
  }
  canvass_at_ = context_->now + context_->timing().turn() * (1 << std::min(canvasses_++, 3U));
}

// The candidate promises the epoch only once it has won. A failed attempt thus leaves it free to
// follow the steerer that it meant to replace, or to vote for a rival.
void Campaign::cast_own_ballot() {
  const Store& store = context_->store;
  const Memory& own = store.memory();
  Verdict verdict = store.verdict_in_poll();
  if (voting()) verdict = own.promised < epoch_ ? store.verdict_on(epoch_) : Verdict::refused;
  (voting() ? votes_ : poll_)[own_seat_] = {verdict,
                                            own.incarnation,
                                            own.promised,
                                            own.ceiling,
                                            {},
                                            own.testimony,
                                            0,
                                            false,
                                            context_->watch().value_or(Watch{})};
}

void Campaign::on_ballot(const Ballot& ballot, const Origin& origin) {
  if (ballot.round != round_ || ballot.stage != stage_ || outdated()) return;
  const auto seat = context_->membership().seat_of(origin.server);
  if (!seat) return;
  const Timing timing = context_->timing();
  if (const auto* heard = std::get_if<ChangesHeard>(&ballot.heard))
    context_->store.hear({heard->changes});
  if (ballot.contacted) context_->note_contact();
  if (origin.via != 0) {
    context_->link.use_relay(origin.server, origin.via, context_->now + timing.patience());
  }
  const Answer answer{ballot.verdict,
                      ballot.incarnation,
                      ballot.promised,
                      ballot.ceiling,
                      ballot.newer ? ballot.newer->position : Position{},
                      ballot.testimony,
                      ballot.steerer(),
                      ballot.seated,
                      ballot.watch.value_or(Watch{})};
  if (!voting()) {
    poll_[*seat] = answer;
    return;
  }
  // Only those that were polled may make up a recovery. They were then all alive at one instant,
  // so no earlier incarnation of theirs can be helping a rival.
  const bool polled = poll_[*seat] && poll_[*seat]->incarnation == ballot.incarnation;
  if (mandate_ != Mandate::majority && !polled) return;
  if (votes_[*seat] && votes_[*seat]->verdict == Verdict::granted) return;
  votes_[*seat] = answer;
  if (ballot.verdict == Verdict::saving) {
    deadline_ = context_->now + timing.patience();
  } else if (ballot.verdict == Verdict::refused && ballot.promised >= epoch_) {
    deadline_ = std::min(deadline_, context_->now + timing.takeover);
  }
}

bool Campaign::backs(const Answers& answers, size_t seat) const {
  const auto& answer = answers[seat];
  return answer && answer->verdict != Verdict::refused &&
         answer->held <= context_->store.head().position;
}

bool Campaign::qualifies(const Answers& answers, Mandate mandate) const {
  const Membership& membership = context_->membership();
  const auto backing = [&](size_t seat) { return backs(answers, seat); };
  const auto seated = [&](size_t seat) {
    return backing(seat) && membership.seated_at(seat, answers[seat]->incarnation);
  };
  const auto voted = [&](size_t seat) {
    return backing(seat) && answers[seat]->verdict == Verdict::granted;
  };
  switch (mandate) {
    case Mandate::majority:
      return membership.enough([&](size_t seat) { return seated(seat) && voted(seat); });
    case Mandate::witnesses:
      return membership.enough(seated, blocking) && membership.enough(voted);
    case Mandate::disks:
      return membership.enough(backing, nearly_all) && membership.enough(voted);
    case Mandate::order:
      for (size_t seat = 0; seat < answers.size(); ++seat) {
        if (poll_[seat] && !voted(seat)) return membership.enough(voted);
      }
      return true;
  }
  return false;
}

bool Campaign::roster_lost() const {
  return context_->store.contradicted() || std::ranges::any_of(poll_, [&](const auto& answer) {
           return answer && answer->testimony.roster_version > context_->store.roster()->version;
         });
}

Watch Campaign::watch() const {
  Watch all{.listened = true};
  for (const auto& answer : poll_) {
    if (answer) all.add(answer->watch);
  }
  return all;
}

// Each commit reaches a seated majority. Seated servers that meet every majority therefore hold the
// last one, and none can follow without them.
bool Campaign::witnessed(const Answers& answers) const {
  const Membership& membership = context_->membership();
  const auto witness = [&](size_t seat) {
    return backs(answers, seat) && membership.seated_at(seat, answers[seat]->incarnation);
  };
  return membership.enough(witness, blocking) && !roster_lost();
}

bool Campaign::others_stopped() const {
  const Watch all = watch();
  return !all.fed && (all.listened || witnessed(poll_));
}

Loss Campaign::loss() const {
  if (mandate_ < Mandate::disks) return Loss::none;
  if (mandate_ == Mandate::order) return witnessed(votes_) ? Loss::none : Loss::any;
  const Head& head = context_->store.head();
  const bool missed = std::ranges::any_of(
      poll_, [&](const auto& answer) { return answer && answer->testimony.saved > head.position; });
  const auto kept = [&](size_t seat) { return poll_[seat] && !poll_[seat]->testimony.blank; };
  if (missed || !context_->membership().enough(kept, blocking)) return Loss::any;
  // The first payload is durable, so none was committed if the disks have none.
  return head.payload.empty() ? Loss::none : Loss::unsaved;
}

// This register may have lost its seats with its disk. A majority that kept theirs loses no frames.
bool Campaign::others_kept_seats() const {
  const auto seated = [&](size_t seat) { return poll_[seat] && poll_[seat]->seated; };
  return !candidacy_.ordered && context_->membership().enough(seated);
}

// For hosts and servers that could show the disks to be old.
bool Campaign::has_listened() const { return context_->now >= context_->listens_until; }

std::optional<Mandate> Campaign::mandate_in_poll() const {
  const Store& store = context_->store;
  // Seats that came from going on by the disks are worth no more than those disks.
  const bool seats_count = !store.contradicted() || !store.head().untried();
  if (seats_count && qualifies(poll_, Mandate::majority)) {
    return store.seated() ? std::optional{Mandate::majority} : std::nullopt;
  }
  bool all_answered = true;
  for (size_t seat = 0; seat < poll_.size(); ++seat) {
    if (poll_[seat] && !backs(poll_, seat)) return std::nullopt;
    all_answered = all_answered && poll_[seat];
  }
  // A worse mandate is taken only once the slower servers have had time to make up a better one.
  if (!all_answered && !ripe()) return std::nullopt;
  if (seats_count && qualifies(poll_, Mandate::witnesses)) return Mandate::witnesses;
  if (seats_count && others_kept_seats()) return std::nullopt;
  if (qualifies(poll_, Mandate::disks) && !roster_lost()) {
    return has_listened() ? std::optional{Mandate::disks} : std::nullopt;
  }
  const bool waited = context_->now >= started_ + context_->timing().doubt();
  if (candidacy_.ordered && (all_answered || waited) && others_stopped()) return Mandate::order;
  return std::nullopt;
}

bool Campaign::leaps() const {
  const Head& head = context_->store.head();
  const bool founding = mandate_ == Mandate::disks && head.lineage.resumed_in == 0;
  // An epoch far ahead of the register may be a stray's, which counts on from there.
  const bool foreign = epoch_ > advanced(head.position.epoch, 10 * kEpochReserve);
  return (mandate_ >= Mandate::disks && !founding) || foreign;
}

void Campaign::consider_poll(bool rival) {
  const auto mandate = mandate_in_poll();
  if (!mandate) return;
  // Two votes at once would split the voters, so give the rival time to call its own. It has no
  // order, though.
  rival = rival && *mandate != Mandate::order;
  if (rival && yield_until_ == kNever) {
    const Timing timing = context_->timing();
    yield_until_ = context_->now + std::min(context_->now - started_, timing.takeover) +
                   timing.turn() * (1 + candidacy_.rank % 8);
    deadline_ = std::max(deadline_, yield_until_ + timing.turn());
  }
  if (rival && context_->now < yield_until_) return;
  mandate_ = *mandate;
  for (const auto& answer : poll_) {
    if (!answer) continue;
    // A new incarnation doesn't know what it promised, only what it had reserved.
    const bool recovery = mandate_ != Mandate::majority;
    epoch_ = std::max({epoch_, answer->promised, recovery ? answer->ceiling : 0});
  }
  if (context_->store.head().untried() || mandate_ >= Mandate::disks) {
    epoch_ = std::max(epoch_, context_->store.memory().heard.epoch);
  }
  epoch_ = leaps() ? leap(epoch_, context_->wall, context_->random) : advanced(epoch_);
  context_->store.reserve(epoch_);
  enter(Stage::vote);
}

std::optional<Victory> Campaign::count_votes() const {
  if (!backs(votes_, own_seat_) || !qualifies(votes_, mandate_)) return std::nullopt;
  Victory victory{epoch_, mandate_, loss(), {}};
  for (size_t seat = 0; seat < votes_.size(); ++seat) {
    victory.voters.push_back(backs(votes_, seat) ? votes_[seat]->incarnation : 0);
  }
  return victory;
}

std::optional<Victory> Campaign::advance(bool learning, bool rival) {
  cast_own_ballot();
  if (!voting() && candidacy_.ordered && !watch().listened) {
    deadline_ = std::max(deadline_, std::min(context_->now + context_->timing().patience(),
                                             started_ + 2 * kHostsReturnIn));
  }
  if (!voting() && !learning) consider_poll(rival);
  if (voting()) {
    if (auto victory = count_votes()) return victory;
    if (votes_[own_seat_]->verdict == Verdict::saving) {
      deadline_ = context_->now + context_->timing().patience();
    }
  }
  if (context_->now >= canvass_at_) canvass();
  return std::nullopt;
}

LocalTime Campaign::next_timer() const {
  return std::min(canvass_at_, context_->now + context_->timing().turn());
}

Census Campaign::census() const {
  const Membership& membership = context_->membership();
  Census census{.roster_lost = roster_lost(), .watch = watch()};
  for (size_t seat = 0; seat < poll_.size(); ++seat) {
    if (!poll_[seat]) {
      census.silent.push_back(membership.id(seat));
      continue;
    }
    ++census.answering;
    if (membership.seated_at(seat, poll_[seat]->incarnation)) ++census.seated;
    if (poll_[seat]->steerer != 0) census.steerer = poll_[seat]->steerer;
    if (votes_[seat].value_or(*poll_[seat]).verdict > Verdict::granted) census.votes_unsaved = true;
  }
  return census;
}

}  // namespace sc::quorum
