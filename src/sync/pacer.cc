#include "sync/pacer.h"

#include <algorithm>
#include <utility>

#include "sync/messages.h"

namespace sc {
namespace {

// The share of its time that a thread aims to work. The rest absorbs the hosts of a lost server.
constexpr double kTargetLoad = 0.7;
// Seconds of pace per second, for each unit of relative error in the load. A host learns a new pace
// only once in each, so a gain that grew with the pace would oscillate.
constexpr double kRisingGain = 0.4;
constexpr double kFallingGain = 0.25;

// The share of the network's capacity to aim for. If one anchor of three dies, the others get half
// as much again, and still have room.
constexpr double kTargetTraffic = 0.6;
// The time constant with which traffic returns to that. Hosts take a period to follow a new pace.
constexpr double kPeriodsToRecover = 2;
// Beyond it, the pace quickens by this share a second, in case the capacity has grown.
constexpr double kProbe = 0.002;
// While round trips stay short, a queue must stand for this long to count. A burst, such as hosts'
// answer to a takeover, is gone before they have slowed down, which would only widen them more.
constexpr Duration kStandingQueue = 1s;
constexpr Duration kShortTrip = 1ms;
// On a long path the widest hosts wait some three rounds for a good answer, and a queue adds only
// half of its delay to a half-width.
constexpr int kLongPathCost = 3 * 2;

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

void Pacer::on_load(double busy, Duration over, Duration usual) {
  const double error = std::clamp(busy, 0.0, 1.0) / kTargetLoad - 1;
  const double gain = error > 0 ? kRisingGain : kFallingGain;
  const Duration pace =
      std::min(std::max(for_thread_, usual) + scaled(std::min(over, 200ms + 0ns), error * gain),
               kSlowestForThread);
  for_thread_ = pace > usual ? pace : 0ns;

  gathered_for_ += over;
  if (reports_ >= kWindow) {
    auto* const median = round_trips_.begin() + kWindow / 2;
    std::ranges::nth_element(round_trips_, median);
    follow_network(*median, static_cast<double>(reports_ + unread_) / in_seconds(gathered_for_),
                   usual);
  } else if (gathered_for_ >= 1s) {
    for_network_ = 0ns;  // so few requests fill no queue
  } else {
    return;
  }
  reports_ = unread_ = 0;
  gathered_for_ = 0ns;
}

// Like TCP's: a multiplicative decrease when delay builds up, a quick recovery to a share of the
// rate at which it did, and a slow probe beyond that.
void Pacer::follow_network(Duration median, double rate, Duration usual) {
  unloaded_ = std::min(unloaded_, median + (unloaded_ - median) / 4);
  settling_ -= gathered_for_;
  const Duration period = std::max(for_network_, usual);
  // A virtual machine's neighbours can nearly double the median at any load, so that is no queue.
  const Duration ordinary =
      std::max(unloaded_ * 9 / 8, std::min(2 * unloaded_, kLongestLocalTrip * 9 / 8));
  // Slowing down pays if the queues cost more than the drift that it adds.
  const Duration worth =
      (median - ordinary) * kTimePerDrift / (unloaded_ > kShortTrip ? kLongPathCost : 1);
  queued_for_ = worth > usual ? queued_for_ + gathered_for_ : 0ns;
  if (worth <= usual) {
    const double room = 1 - rate / (kTargetTraffic * capacity_);
    const double share = std::max(room / (kPeriodsToRecover * in_seconds(period)), kProbe);
    if (for_network_ > 0ns && settling_ <= 0ns)
      for_network_ -= scaled(for_network_, share * in_seconds(gathered_for_));
  } else if (settling_ > 0ns) {
    capacity_ = std::max(capacity_, rate);
    longest_ = std::max(longest_, median);
    for_network_ = std::max(for_network_, std::min(worth, kSlowestPace));
  } else if (for_network_ > 0ns && rate < kTargetTraffic * capacity_) {
    // What is left of the delay is not the hosts' doing. If that is most of it, they can go on.
    if (median - unloaded_ > longest_ - median) for_network_ = 0ns;
    unloaded_ = median;
  } else if (median > kShortTrip || queued_for_ >= kStandingQueue) {
    capacity_ = rate;
    longest_ = median;
    for_network_ = std::min(std::max(2 * period, worth), kSlowestPace);
    // Hosts take one round to hear of it, and report that round's trips in the next.
    settling_ = period + for_network_;
  }
  if (for_network_ <= usual) for_network_ = 0ns;
}

}  // namespace sc
