// Election: whose turn it is, standing, and taking office.

#include <array>
#include <bit>

#include "quorum/election.h"

namespace sc::quorum {
namespace {

// A server whose last attempt failed may be deaf, so all others go before it.
constexpr uint32_t kRankAfterFailure = 4 * kMostServers;

constexpr uint32_t kSingleTurns = 8;
constexpr size_t kMostAsked = 4;

constexpr std::array kMandateTexts{
    "",
    "with servers that had restarted",
    "by the servers' disks",
    "on an operator's order",
};

// How many turns a rank waits. After the first few, each turn is shared by twice as many servers as
// the one before, so that even half the roster dead in a row costs little.
uint32_t turns_before(uint32_t rank) {
  return rank < kSingleTurns ? rank : kSingleTurns - 1 + std::bit_width(rank - kSingleTurns + 1);
}

// Calls `use` with up to kMostAsked of the numbers below `count`.
void with_a_few(size_t count, Random& random, const auto& use) {
  const size_t first = random.below(count);
  for (size_t n = 0; n < std::min(count, kMostAsked); ++n) use((first + n) % count);
}

}  // namespace

bool Election::alone() const {
  return context_->store.on_roster() && context_->membership().seats().size() == 1;
}

// The chosen successor, the heirs that the steerer named, then the rest, and the steerer last.
uint32_t Election::rank() const {
  if (!context_->store.on_roster()) return kRankAfterFailure;
  const ServerId self = context_->self;
  if (reign_.chosen == self && !failed_) return 0;
  const auto& heirs = reign_.heirs;
  size_t place = std::ranges::find(heirs, self) - heirs.begin();
  if (place == heirs.size()) {
    const Membership& membership = context_->membership();
    for (const size_t seat : membership.succession()) {
      const ServerId server = membership.id(seat);
      if (server == reign_.origin.server || std::ranges::count(heirs, server) > 0) continue;
      if (server == self) break;
      ++place;
    }
    if (!context_->store.seated()) place += kMostHeirs;
  }
  return static_cast<uint32_t>(place) + (failed_ ? kRankAfterFailure : 0);
}

LocalTime Election::turn_at() const {
  if (!context_->store.on_roster()) return kNever;
  // Before the first turn, there is no need to work out the rank.
  if (context_->now < ordered_until_ || context_->now < turns_from_) return turns_from_;
  const uint32_t place = rank() % kRankAfterFailure;
  return turns_from_ + context_->timing().turn() * (failed_ ? place : turns_before(place));
}

void Election::advance() {
  learner_.on_timer();
  if (histories_left_ != context_->store.histories_left()) leave_history();
  if (!context_->store.on_roster()) {
    inquire_at_ = std::min(inquire_at_, context_->now + context_->timing().takeover);
  }
  if (!office_ && context_->now >= inquire_at_) inquire();
  if (!office_ && !campaign_ && context_->now >= turn_at()) stand();
  if (campaign_) run_campaign();
  if (office_) weigh_hearsay();
  if (!office_) return;
  if (context_->now >= ask_strangers_at_) ask_strangers();
  office_->advance();
  if (office_->deserted()) resign(0, "a majority no longer answers");
}

LocalTime Election::next_timer() const {
  if (office_) return office_->next_timer();
  return std::min(
      {learner_.next_timer(), inquire_at_, campaign_ ? campaign_->next_timer() : turn_at()});
}

void Election::stand() {
  if (failed_) inquire();
  learner_.abandon();  // its source may be the dead steerer; the poll will show who else has it
  campaign_.emplace(*context_, Candidacy{rank(), resigned_, context_->now < ordered_until_});
}

Packed Election::inquiry() const {
  const Head& head = context_->store.head();
  return Packed(Canvass{.round = inquiry_round_, .held = head.position, .lineage = head.lineage});
}

// For a server that no steerer writes to, since it may have been removed. The members that it knows
// may all be gone, so the seeds are asked too.
void Election::inquire() {
  const Store& store = context_->store;
  Link& link = context_->link;
  rumour_ = 0;
  inquire_at_ = store.on_roster() ? kNever : context_->now + context_->timing().takeover;
  const Packed message = inquiry();
  with_a_few(seeds_.size(), context_->random,
             [&](size_t seed) { link.send_at(seeds_[seed].control(), 0, message); });
  if (const Membership* membership = store.membership()) {
    with_a_few(membership->seats().size(), context_->random, [&](size_t seat) {
      if (membership->id(seat) != context_->self) link.send(membership->id(seat), message);
    });
  }
}

void Election::on(const Ballot& ballot, const Origin& origin) {
  if (ballot.newer && confront(*ballot.newer, origin)) return;
  if (office_ && ballot.newer && ballot.newer->position.epoch > office_->epoch()) {
    step_down("a later epoch has begun");
  }
  if (office_) return;
  const bool inquired = ballot.stage == Stage::inquiry && ballot.round == inquiry_round_;
  if (inquired && ballot.steerer() != 0) rumour_ = ballot.steerer();
  if (ballot.newer) learner_.offer(*ballot.newer, origin);
  if (campaign_) campaign_->on_ballot(ballot, origin);
}

void Election::run_campaign() {
  if (campaign_->outdated()) {
    campaign_.reset();
    if (context_->now >= turn_at()) stand();
    if (!campaign_) return;
  }
  const auto victory = campaign_->advance(learner_.fetching(), context_->now < rival_until_);
  if (victory) {
    campaign_.reset();
    learner_.abandon();
    census_.reset();
    ++signs_of_life_;
    context_->had_steerer = true;
    inquire_at_ = kNever;
    failed_ = false;
    ordered_until_ = context_->now;
    office_.emplace(*context_, *victory);
    context_->events.push_back({Event::Kind::elected, victory->epoch, 0,
                                kMandateTexts.at(static_cast<size_t>(victory->mandate))});
  } else if (campaign_->failed()) {
    census_ = campaign_->census();
    rumour_ = census_->steerer;
    campaign_.reset();
    failed_ = true;
    // The more servers, the rarer the turns of each, so that traffic stays linear.
    const auto spread = context_->timing().turn() * context_->membership().seats().size();
    turns_from_ =
        std::max(turns_from_, context_->now + Duration(context_->random.below(spread.count())));
  }
}

void Election::order_recovery(LocalTime until) {
  ordered_until_ = until;
  turns_from_ = context_->now;
  census_ = census();
  campaign_.reset();
}

std::optional<Census> Election::census() const {
  const bool ripe = campaign_ && !campaign_->outdated() && campaign_->ripe();
  return ripe ? campaign_->census() : census_;
}

}  // namespace sc::quorum
