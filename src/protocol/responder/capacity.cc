#include "protocol/responder/capacity.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "protocol/sync/messages.h"

namespace sc {
namespace {

// Fewer requests a second than this begin no congestion, and none brings the capacity under half.
constexpr double kLeastCongesting = 500;
// At any load, round trips may double and losses rise by half, and then by so much more.
constexpr Duration kDelayNoise = 150us;
constexpr double kLossNoise = 0.05;
// Busy neighbours make most round trips several times as long. A full queue takes more than this.
constexpr int kFullQueue = 10;
// Trouble that has come so often is no passing fault. Until then, the capacity doubles in the first
// of these times while there is none, and afterwards in the second at best.
constexpr int kStrikesToBeSure = 3;
constexpr Duration kHopefulDoubling = 2s;
constexpr Duration kWaryDoubling = 2min;
constexpr Duration kMemory = 30s;  // of a cut, and of a path that has become a little worse

}  // namespace

void Capacity::Sample::add(std::optional<Duration> round_trip) {
  if (round_trip) {
    round_trips[answered++ % kSample] = *round_trip;
  } else {
    ++lost;
  }
}

// Hosts keep their best edges, so only a queue that delays the quicker exchanges costs them. A
// virtual machine's neighbours, who delay the slower ones at any load, don't.
Capacity::Quality Capacity::Sample::quality() {
  const std::span trips = std::span{round_trips}.first(std::min<size_t>(answered, kSample));
  const auto quartile = trips.begin() + std::ssize(trips) / 4;
  std::ranges::nth_element(trips, quartile);
  return {trips.empty() ? 0ns : *quartile, loss()};
}

void Capacity::assume(double requests_per_s) {
  if (kept_ != kUnknown || requests_per_s == kUnknown) return;
  kept_ = std::max(requests_per_s, kLeastCongesting / 2);
  capacity_ = std::min(capacity_, kept_);
  if (cut_) cut_->earlier_capacity = kept_;
  since_cut_ = 0ns;
}

void Capacity::on_report(Duration age, std::optional<Duration> round_trip) {
  const auto back = static_cast<size_t>(age / std::max(moments_.front().length, 1ns));
  const size_t moment = std::clamp<size_t>(back, 1, moments_.size()) - 1;
  Spell& then = moments_[moment];
  // If next to nothing arrived then, the server was cut off, and not crowded.
  if (age > since_cut_ || (!round_trip && then.rate() < kLeastCongesting / 16)) return;
  ++(round_trip ? then.answered : then.lost);
  trial_.add(round_trip);
  if (!cut_ || load_around(moment) >= cut_->cause.load * 2 / 3) return;
  quiet_.add(round_trip);
  quiet_.length += then.length;
  quiet_.requests += then.requests;
}

// A stall of the server or of its network puts arrivals off to the next moment. That is no lull.
double Capacity::load_around(size_t moment) const {
  Spell around;
  for (size_t n = moment > 0 ? moment - 1 : 0; n < std::min(moment + 2, moments_.size()); ++n) {
    around.length += moments_[n].length;
    around.requests += moments_[n].requests;
  }
  return around.rate();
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

// Anything worse is trouble. A full network ends in losses, so those are not excused at a new load.
Capacity::Quality Capacity::tolerated() const {
  Quality base = usual_.worst(excused_.quality);
  if (trial_.rate() > excused_.carried * 3 / 2) base.loss = usual_.loss;
  // The rise is a share of what was not lost. Otherwise heavy losses would excuse any at all.
  return {2 * base.round_trip + kDelayNoise,
          base.loss + (base.loss / 2 + kLossNoise) * (1 - base.loss)};
}

void Capacity::on_load(double rate, bool saturated, Duration over, Duration period) {
  since_cut_ = saturated ? 0ns : since_cut_ + over;
  if (saturated) trial_ = quiet_ = {};
  trial_.length += over;
  trial_.requests += rate * over / 1s;
  std::ranges::rotate(moments_, moments_.end() - 1);
  moments_.front() = {over, rate * over / 1s};
  if (capacity_ != kUnknown) capacity_ = std::max(capacity_, most_carried());
  if (trial_.length < 2 * period || trial_.reports() < kSample) return;
  const Quality seen = trial_.quality();
  const Quality limit = tolerated();
  const bool calm = seen.round_trip <= limit.round_trip && seen.loss <= limit.loss;
  if (calm) {
    on_calm(seen);
  } else if (capacity_ == kUnknown && trial_.rate() < kLeastCongesting) {
    usual_ = usual_.worst(seen);
  } else {
    on_trouble(seen, limit);
  }
  std::ranges::rotate(calm_rates_, calm_rates_.end() - 1);
  calm_rates_.front() = calm ? trial_.rate() : 0;
  // Reports are a period old, so the first trials of an overload may look calm.
  proven_rate_ = std::max(proven_rate_, std::ranges::min(calm_rates_));
  trial_ = quiet_ = {};
}

void Capacity::on_trouble(const Quality& seen, const Quality& limit) {
  since_cut_ = 0ns;
  const bool was_quiet = cut_ && quiet_.reports() >= kSample / 2;
  if (was_quiet && quiet_.rate() > cut_->cause.carried * (1 - quiet_.loss())) {
    // Hosts sent no less than got through before, so it is the capacity that has fallen again.
    cut_->cause = {};
  } else if (was_quiet) {
    const Quality quiet = quiet_.quality();
    const Quality& cause = cut_->cause.quality;
    const bool late = quiet.round_trip > limit.round_trip;
    const bool lossy = quiet.loss > limit.loss;
    if (late || lossy) {
      excused_ = {quiet, cut_->cause.carried};
      excusable_ = quiet.round_trip;
    }
    if ((late && quiet.round_trip > cause.round_trip / 2) ||
        (lossy && quiet.loss > cause.loss / 2)) {
      capacity_ = cut_->earlier_capacity;
      cut_.reset();
      return;
    }
  }
  if (!cut_) cut_ = {.earlier_capacity = capacity_};
  Trouble& cause = cut_->cause;
  capacity_ = std::max({cause.carried, most_carried(), kLeastCongesting / 2});
  cause = {cause.quality.worst(seen), capacity_, std::clamp(trial_.rate(), cause.load, capacity_)};
  // Losses that come back with the load leave no doubt.
  if (std::exchange(cut_->cured, false))
    cut_->strikes += seen.loss > limit.loss && cut_->strikes > 0 ? kStrikesToBeSure : 1;
  // Nor does a queue that overflows, or nearly, under a load that is new.
  const bool full =
      seen.loss > usual_.loss + kLossNoise / 5 || seen.round_trip > kFullQueue * usual_.round_trip;
  const bool is_new = cut_->earlier_capacity == kUnknown && trial_.rate() > proven_rate_ * 3 / 2;
  if (full && is_new) cut_->strikes = kStrikesToBeSure;
}

void Capacity::on_calm(const Quality& seen) {
  const auto doubled_in = [this](Duration time) { return std::exp2(1.0 * trial_.length / time); };
  if (cut_ && cut_->strikes >= kStrikesToBeSure) {
    kept_ = capacity_;
    cut_.reset();
  } else if (cut_) {
    cut_->cured = true;
    capacity_ *= doubled_in(kHopefulDoubling);
    if (capacity_ > std::min(8 * most_carried(), cut_->earlier_capacity))
      capacity_ = cut_->earlier_capacity;
    if (since_cut_ > kMemory && capacity_ == cut_->earlier_capacity) cut_.reset();
  } else if (since_cut_ > kMemory && capacity_ < 3 * most_carried()) {
    // Noise alone makes half of the trials slower than usual, so the steps down are smaller.
    const bool queues = seen.round_trip > usual_.round_trip;
    capacity_ =
        std::max(kept_, capacity_ * doubled_in(queues ? -2 * kWaryDoubling : kWaryDoubling));
  }
  learn_the_path(seen);
}

void Capacity::learn_the_path(const Quality& seen) {
  const double share = std::min(1.0 * trial_.length / kMemory, 0.5);
  // Until a capacity is kept, a load that grows must not pass for the path's own delay. Afterwards
  // the usual round trip is that of the load which the cut brought.
  const auto weight = [&](bool better) {
    if (capacity_ == kUnknown || cut_) return better ? 0.25 : share;
    return since_cut_ <= kMemory ? 0.25 : 0;
  };
  const Duration excess = seen.round_trip - usual_.round_trip;
  usual_.round_trip += scaled(excess, excess < -seen.round_trip ? 1 : weight(excess < 0ns));
  usual_.loss += (seen.loss - usual_.loss) * weight(seen.loss < usual_.loss);
  // An excuse fades while the trouble stays away. It never outgrows what the experiment showed.
  Quality& excuse = excused_.quality;
  const bool late = seen.round_trip > 2 * usual_.round_trip + kDelayNoise;
  excuse.round_trip = late ? std::clamp(seen.round_trip, excuse.round_trip, excusable_)
                           : scaled(excuse.round_trip, 1 - share / 2);
  excuse.loss = std::clamp(seen.loss, excuse.loss * (1 - share / 2), excuse.loss);
}

}  // namespace sc
