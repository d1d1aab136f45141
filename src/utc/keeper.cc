#include "utc/keeper.h"

#include "base/contains.h"
#include "utc/vote.h"

namespace sc {
namespace {

// A vote counts for this long, so references that were wrong further apart can't add up.
constexpr Duration kVoteLife = 3s;
// Time that leans by an older offset would overshoot.
constexpr Duration kFreshAim = 2s;

}  // namespace

void UtcKeeper::set_references(std::vector<uint64_t> servers) {
  references_ = std::move(servers);
  std::erase_if(votes_, [&](const auto& vote) { return !has(references_, vote.first); });
  if (references_.empty()) offset_.reset();
}

void UtcKeeper::advance(const Era& era, const std::optional<Span>& time, LocalTime steady) {
  time_ = time;
  steady_ = steady;
  if (era == era_) return;
  era_ = era;
  rates_ = era.rates();
  forget();
}

void UtcKeeper::forget() {
  votes_.clear();
  offset_.reset();
  own_.reset();
}

std::optional<UtcVote> UtcKeeper::on_reference(const ReferenceNews& news,
                                               const std::optional<Estimate>& estimate,
                                               const Instant& now) {
  own_.reset();
  state_ = news ? ReferenceState::no_time : news.error();
  if (!news || !time_ || !estimate || news->at.oscillator != now.oscillator) return std::nullopt;
  const UtcOffset own = UtcOffset::of(news->utc, news->leap, estimate->at(news->at.ticks, rates_),
                                      rates_.real_per_cluster);
  state_ = ReferenceState::unsynchronized;
  if (!own.reasonable()) return std::nullopt;
  state_ = news->leap_doubt ? ReferenceState::leap_doubt : ReferenceState::good;
  own_ = own;
  return has(references_, self_) ? std::optional(UtcVote{era_.id, own}) : std::nullopt;
}

void UtcKeeper::on_vote(uint64_t from, const UtcVote& vote) {
  if (vote.era != era_.id || !has(references_, from) || !vote.offset.reasonable()) return;
  std::erase_if(votes_, [&](const auto& old) { return steady_ - old.second.at > kVoteLife; });
  Heard& heard = votes_[from];
  keep_better(heard.offset, vote.offset, vote.offset.at, rates_.real_per_cluster);
  if (heard.offset == vote.offset) heard.at = steady_;

  std::vector<UtcOffset> offsets;
  for (const auto& [server, said] : votes_) offsets.push_back(said.offset.value_or(vote.offset));
  keep(outvoted(offsets, references_.size(), rates_.real_per_cluster));
}

void UtcKeeper::on_offset(uint64_t era, const std::optional<UtcOffset>& offset) {
  if (era == era_.id && !references_.empty()) keep(offset);
}

void UtcKeeper::keep(const std::optional<UtcOffset>& offset) {
  if (offset)
    keep_better(offset_, offset, time_ ? time_->center() : offset->at, rates_.real_per_cluster);
}

std::optional<UtcOffset> UtcKeeper::at_present(const std::optional<UtcOffset>& offset) const {
  return offset && time_ ? offset->moved(time_->center(), rates_.real_per_cluster) : offset;
}

std::optional<Duration> UtcKeeper::aim() const {
  if (!offset_ || !time_ || abs(time_->center() - offset_->at) > kFreshAim ||
      offset_->half_width() > era_.refuse)
    return std::nullopt;
  return time_->center().time_since_epoch() + offset_->center();
}

UtcStatus UtcKeeper::status() const {
  UtcStatus status{.offset = at_present(offset_), .state = state_, .reference = at_present(own_)};
  if (!offset_ || !status.offset) return status;
  status.age = std::max(status.offset->at - offset_->at, 0ns);
  if (time_ && status.reference && status.reference->misses(*status.offset))
    status.state = ReferenceState::outvoted;
  return status;
}

}  // namespace sc
