#include "protocol/responder/pacer.h"

#include <algorithm>
#include <span>
#include <utility>

#include "protocol/sync/messages.h"

namespace sc {
namespace {

// The share of its time that a thread aims to work. The rest absorbs the hosts of a lost server.
constexpr double kTargetLoad = 0.7;
// Seconds of pace per second, for each unit of relative error in the load. A host learns a new pace
// only once in each, so a gain that grew with the pace would oscillate.
constexpr double kRisingGain = 0.4;
constexpr double kFallingGain = 0.25;

// Fewer requests a second than this fill no queue.
constexpr int kLeastQueueingRate = 1500;
// An aim that no host has renewed for so long would only hold the next one back.
constexpr Duration kAimLifetime = 500ms;
// Over about so long, the rate that overflowed the queues is tried again.
constexpr Duration kOverflowMemory = 5min;

}  // namespace

void Pacer::on_report(Duration aim, Duration round_trip) {
  if (round_trip > 0ns) round_trips_[reports_++ % kWindow] = round_trip;
  aims_ += aim;
  aims_count_ += aim > 0ns ? 1 : 0;
}

void Pacer::on_load(double busy, Duration over, Duration usual) {
  const double error = std::clamp(busy, 0.0, 1.0) / kTargetLoad - 1;
  const double gain = error > 0 ? kRisingGain : kFallingGain;
  const Duration pace =
      std::min(std::max(for_thread_, usual) + scaled(std::min(over, 200ms + 0ns), error * gain),
               kSlowestForThread);
  for_thread_ = pace > usual ? pace : 0ns;

  aim_age_ = aims_count_ > 0 ? 0ns : aim_age_ + over;
  if (aims_count_ > 0) aim_ = std::exchange(aims_, 0ns) / std::exchange(aims_count_, 0);
  if (aim_age_ > kAimLifetime) aim_ = 0ns;

  gathered_for_ += over;
  if (reports_ < kWindow && gathered_for_ < 1s) return;
  // Hosts keep their best edges, so only a queue that delays the quicker exchanges costs them. A
  // virtual machine's neighbours, who delay the slower ones at any load, don't.
  const size_t count = std::min(reports_, kWindow);
  const std::span trips = std::span{round_trips_}.first(count);
  const auto quartile = trips.begin() + static_cast<ptrdiff_t>(count / 4);
  std::ranges::nth_element(trips, quartile);
  const double rate = static_cast<double>(reports_) * 1s / gathered_for_;
  if (for_network_ > 0ns || rate > kLeastQueueingRate) {
    if (count > 0) follow_network(*quartile, rate, gathered_for_, usual);
  } else if (count > 0) {
    unloaded_ += (std::min(*quartile, 2 * unloaded_) - unloaded_) / 2;
  }
  // A burst may have begun the pace, and a slow path kept it. It ends if these hosts could fill no
  // queue even at their usual poll.
  if (count < kWindow / 8 || rate * for_network_ / usual < kLeastQueueingRate / 4.0)
    for_network_ = 0ns;
  reports_ = 0;
  gathered_for_ = 0ns;
}

// The pace settles where its drift costs as much as the queue, which adds half of its delay to a
// half-width. Hosts take one period to follow, so it moves no faster than that.
void Pacer::follow_network(Duration round_trip, double rate, Duration over, Duration usual) {
  const Duration period = std::max(for_network_, usual);
  // A round trip varies with a machine's neighbours too, so a small excess counts for little. But a
  // threshold won't do: the pace would settle on it, with the queues about to overflow.
  const Duration excess = std::max(round_trip - unloaded_, 0ns);
  const Duration queue = scaled(excess, 1.0 * excess / (excess + unloaded_));
  const Duration called_for = usual / 2 + queue * kTimePerDrift / 2;
  // A queue gives little warning before it overflows. One overflow may be a burst, but if the next
  // soon follows, hosts are kept to 60% of the rate that brought it.
  calm_for_ += over;
  quickest_ -= scaled(quickest_, 1.0 * over / kOverflowMemory);
  if (called_for > 2 * period) {
    if (calm_for_ > 4 * period && calm_for_ < kOverflowMemory / 10) quickest_ = period * 5 / 3;
    calm_for_ = 0ns;
  }
  const Duration wanted = std::min(std::max(called_for, quickest_), kSlowestPace);
  const double share = 1.0 * over / period / (wanted > period ? 2 : 2.5);
  const Duration pace = period + scaled(wanted - period, std::min(share, 0.5));
  for_network_ = pace > usual ? pace : 0ns;
  // A delay that lasts though the requests have fallen to a fraction is the path's own. A slower
  // pace proves nothing by itself, since hosts that are over the aim take many rounds to follow it.
  highest_rate_ = for_network_ > 0ns ? std::max(highest_rate_, rate) : 0;
  longest_ = for_network_ > 0ns ? std::max(longest_, round_trip) : 0ns;
  if (rate < highest_rate_ / 2 && round_trip > longest_ * 7 / 8)
    unloaded_ = std::min(round_trip, kLongestLocalTrip * 2);
  unloaded_ += scaled(round_trip - unloaded_, round_trip < unloaded_ ? 0.5 : 1.0 * over / 5min);
}

}  // namespace sc
