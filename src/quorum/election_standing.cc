// Election: whose turn it is, standing, and taking office.

#include <array>

#include "quorum/election.h"

namespace sc::quorum {
namespace {

// A server whose last attempt failed may be deaf, so all others go before it.
constexpr uint32_t kRankAfterFailure = 4 * kMostServers;

constexpr std::array kMandateTexts{
    "",
    "with servers that had restarted",
    "by the servers' disks",
    "on an operator's order",
};

}  // namespace

// The heirs that the steerer named, then everyone, then those that hold no seat.
uint32_t Election::rank() const {
  const Store& store = context_->store;
  if (!store.on_roster()) return kRankAfterFailure;
  const auto& heirs = reign_.heirs;
  auto place = std::ranges::find(heirs, context_->self) - heirs.begin();
  if (place == std::ssize(heirs)) {
    const Membership& membership = context_->membership();
    const auto& order = membership.succession();
    place += std::ranges::find(order, membership.seat_of(context_->self).value()) - order.begin();
    if (!store.seated()) place += kMostHeirs;
  }
  return static_cast<uint32_t>(place) + (failed_ ? kRankAfterFailure : 0);
}

LocalTime Election::turn_at() const {
  if (!context_->store.on_roster() || context_->now < ordered_until_) return turns_from_;
  if (context_->now < turns_from_) return turns_from_;  // spares working out the rank
  return turns_from_ + context_->timing().turn() * (rank() % kRankAfterFailure);
}

void Election::advance() {
  learner_.on_timer();
  if (!office_ && !campaign_ && context_->now >= turn_at()) stand();
  if (campaign_) run_campaign();
  if (!office_) return;
  office_->advance();
  if (office_->deserted()) resign(0, "a majority no longer answers");
}

LocalTime Election::next_timer() const {
  if (office_) return office_->next_timer();
  return std::min(learner_.next_timer(), campaign_ ? campaign_->next_timer() : turn_at());
}

void Election::stand() {
  // Every member on an old roster may be gone, so the seeds are asked too.
  if (!context_->store.on_roster() || failed_) inquire();
  if (context_->store.on_roster()) {
    campaign_.emplace(*context_, Candidacy{rank(), resigned_, context_->now < ordered_until_});
  } else {
    turns_from_ = context_->now + context_->timing().takeover;
  }
}

void Election::inquire() {
  const Store& store = context_->store;
  const Packed inquiry(Canvass{.round = inquiry_round_, .held = store.head().position});
  if (!seeds_.empty()) {
    context_->link.send_at(seeds_[context_->random.below(seeds_.size())].control(), 0, inquiry);
  }
  if (store.membership() && !store.on_roster()) {
    const Membership& membership = context_->membership();
    const ServerId member = membership.id(context_->random.below(membership.seats().size()));
    if (member != context_->self) context_->link.send(member, inquiry);
  }
}

void Election::on(const Ballot& ballot, const Origin& origin) {
  if (office_) return;
  if (ballot.stage == Stage::inquiry && ballot.round == inquiry_round_) rumour_ = ballot.steerer;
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
  campaign_.reset();
}

std::optional<Census> Election::census() const {
  const bool ripe = campaign_ && !campaign_->outdated() && campaign_->ripe();
  return ripe ? campaign_->census() : census_;
}

}  // namespace sc::quorum
