#include "protocol/responder/capacity.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "protocol/sync/messages.h"

namespace sc {
namespace {

// Fewer requests a second than this begin no congestion, and none brings the capacity under half.
constexpr double kLeastCongesting = 500;
// At any load, round trips may double and losses rise by half, and then by so much more.
constexpr Duration kDelayNoise = 150us;
constexpr double kLossNoise = 0.05;
// While nothing queues, the capacity doubles in the first of these times, since one bad trial may
// be a passing fault. After so many it takes the second.
constexpr int kStrikesToBeSure = 3;
constexpr Duration kHopefulDoubling = 2s;
constexpr Duration kWaryDoubling = 2min;
constexpr Duration kMemory = 30s;  // of a bad trial, and of a path that has become a little worse

}  // namespace

void Capacity::on_report(Duration age, std::optional<Duration> round_trip) {
  const auto back = static_cast<size_t>(age / std::max(moments_.front().length, 1ns));
  Spell& then = moments_[std::clamp<size_t>(back, 1, moments_.size()) - 1];
  // If next to nothing arrived then, the server was cut off, and not crowded.
  if (age > since_cut_ || (!round_trip && then.rate() < kLeastCongesting / 16)) return;
  ++(round_trip ? then.answered : then.lost);
  if (round_trip) {
    round_trips_[trial_.answered++ % kSample] = *round_trip;
  } else {
    ++trial_.lost;
  }
}

// Hosts keep their best edges, so only a queue that delays the quicker exchanges costs them. A
// virtual machine's neighbours, who delay the slower ones at any load, don't.
Capacity::Quality Capacity::measured() {
  const std::span trips = std::span{round_trips_}.first(std::min<size_t>(trial_.answered, kSample));
  const auto quartile = trips.begin() + std::ssize(trips) / 4;
  std::ranges::nth_element(trips, quartile);
  return {trips.empty() ? unloaded_.round_trip : *quartile, trial_.loss()};
}

// The replies a second that reached hosts in the trial's best moment. Losses are taken to be alike
// both ways, and a request whose reply was lost to have taken half of the room.
double Capacity::most_carried() const {
  double most = 0;
  Duration age{};
  for (const Spell& moment : moments_) {
    // Hosts tell of losses first. But a moment with few requests may never have many reports.
    const bool told =
        moment.answered >= kSample / 16 ||
        (moment.answered > 0 && trial_.loss() < kLossNoise && moment.requests < kSample);
    const double replied = told ? std::sqrt(1 - moment.loss()) : 0;
    most = std::max(most, moment.rate() * std::max(replied, 0.5));
    age += moment.length;
    if (age >= trial_.length) break;
  }
  return most;
}

bool Capacity::delays(const Quality& seen) const {
  return seen.round_trip > 2 * unloaded_.round_trip + kDelayNoise;
}

bool Capacity::drops(const Quality& seen) const {
  return seen.loss > unloaded_.loss * 3 / 2 + kLossNoise;
}

void Capacity::on_load(double rate, bool saturated, Duration over, Duration period) {
  since_cut_ = saturated ? 0ns : since_cut_ + over;
  if (saturated) trial_ = {};
  trial_.length += over;
  trial_.requests += rate * over / 1s;
  std::ranges::rotate(moments_, moments_.end() - 1);
  moments_.front() = {over, rate * over / 1s};
  if (capacity_ != kUnknown) capacity_ = std::max(capacity_, most_carried());
  if (trial_.length < 2 * period || trial_.answered + trial_.lost < kSample) return;
  const Quality seen = measured();
  if (!delays(seen) && !drops(seen)) {
    on_calm(seen, period);
  } else if (capacity_ == kUnknown && trial_.rate() < kLeastCongesting) {
    unloaded_ = seen;
  } else {
    on_congestion(seen);
  }
  trial_ = {};
}

void Capacity::on_congestion(const Quality& seen) {
  if (!onset_) onset_ = {seen, capacity_, strikes_};
  onset_->highest_rate = std::max(onset_->highest_rate, trial_.rate());
  onset_->most_carried = std::max(onset_->most_carried, most_carried());
  const bool no_better = (delays(seen) && seen.round_trip > onset_->quality.round_trip * 3 / 4) ||
                         (drops(seen) && seen.loss > onset_->quality.loss * 3 / 4);
  if (no_better && trial_.rate() < onset_->highest_rate * 2 / 3 &&
      most_carried() < onset_->most_carried * 3 / 4) {
    unloaded_ = seen;
    capacity_ = onset_->capacity;
    strikes_ = onset_->strikes;
    onset_.reset();
    return;
  }
  // Losses that come with a rise of the load leave no doubt.
  strikes_ += drops(seen) && trial_.rate() > calm_rate_ * 3 / 2 ? kStrikesToBeSure : 1;
  capacity_ = std::max(most_carried(), kLeastCongesting / 2);
  since_cut_ = 0ns;
}

void Capacity::on_calm(const Quality& seen, Duration period) {
  onset_.reset();
  calm_rate_ = trial_.rate();
  const Duration queue = seen.round_trip - unloaded_.round_trip;
  const double creep = capacity_ == kUnknown ? std::min(1.0 * trial_.length / kMemory, 0.5) : 0;
  unloaded_.round_trip += scaled(queue, queue < 0ns ? 0.25 : creep);
  if (queue < -seen.round_trip) unloaded_.round_trip = seen.round_trip;
  unloaded_.loss += (seen.loss - unloaded_.loss) * (seen.loss < unloaded_.loss ? 0.25 : creep);
  if (strikes_ < kStrikesToBeSure) {
    capacity_ *= std::exp2(1.0 * trial_.length / kHopefulDoubling);
    if (capacity_ > 8 * most_carried()) capacity_ = kUnknown;
    // Trouble that comes back with the load was no passing fault.
    if (since_cut_ > kMemory) strikes_ = 0;
  } else if (capacity_ < 2.5 * most_carried() && queue < period / kTimePerDrift / 8) {
    // More load pays only while its queue costs far less than the drift over a period.
    capacity_ *= std::exp2(1.0 * trial_.length / kWaryDoubling);
  }
}

}  // namespace sc
