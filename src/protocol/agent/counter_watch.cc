#include "protocol/agent/counter_watch.h"

#include <algorithm>
#include <cstdlib>

#include "common/time/span.h"

namespace sc {
namespace {

constexpr Duration kRegularGap = 2s;  // exchanges that are further apart show no trend
constexpr Duration kSameRound = 100ms;
constexpr int kStepsOfACreep = 3;
constexpr uint8_t kExchangesToKnowAPath = 16;
// A slow creep needs several exchanges for each step.
constexpr uint8_t kMostExchangesPerStep = 8;

}  // namespace

Duration counter_drift(Duration elapsed, const Rates& rates) {
  const Duration length = std::chrono::abs(elapsed);
  return rates.real_per_tick.most(rates.real_per_tick.most(length)) - length;
}

bool Shift::matches(const Shift& other) const {
  const Duration apart = std::chrono::abs(seen - other.seen);
  if ((most > 0ns) != (other.most > 0ns) || since >= other.seen || other.since >= seen ||
      apart >= kRegularGap) {
    return false;
  }
  if (sustained && other.sustained) return true;
  // Two servers' small faults, at any two times, may each take seconds to show.
  const bool sudden = std::max(seen - since, other.seen - other.since) < kRegularGap;
  return (sudden || apart < kSameRound) && least <= other.most && other.least <= most;
}

bool CounterWatch::add(const LeadBounds& lead, const RoundTrips& path, LocalTime synced,
                       const Rates& rates) {
  lateness_ = path.lateness();
  exchanges_ += bounds_ && exchanges_ < kExchangesToKnowAPath ? 1 : 0;
  // Other servers have vouched for the host since, so a shift would be old news or this server's.
  if (!bounds_ || synced - bounds_->at >= kRegularGap) {
    restart(lead);
    return false;
  }
  if (lead.at - bounds_->at >= kRegularGap) gain_foothold(lead, 0);
  std::optional<Shift> found = jump(lead, rates);
  if (!found) found = creep(lead, path.jitter(), rates);
  if (!found) return false;
  if (shift_ && found->since - shift_->seen < kRegularGap &&
      (shift_->most > 0ns) == (found->most > 0ns)) {
    found->since = std::min(found->since, shift_->since);
    found->sustained = true;
  }
  shift_ = found;
  restart(lead);
  return true;
}

void CounterWatch::restart(const LeadBounds& lead) {
  bounds_ = lead;
  least_met_ = most_met_ = lead.at;
  gain_foothold(lead, 0);
}

void CounterWatch::gain_foothold(const LeadBounds& lead, int steps) {
  foothold_ = lead;
  foothold_lateness_ = lateness_;
  since_foothold_ = 0;
  steps_ = static_cast<int8_t>(steps);
}

bool CounterWatch::conclusive() const {
  return shift_ && (shift_->proven || exchanges_ == kExchangesToKnowAPath);
}

void CounterWatch::dismiss() {
  shift_.reset();
  steps_ = 0;
}

std::optional<Shift> CounterWatch::jump(const LeadBounds& lead, const Rates& rates) {
  LeadBounds& bounds = bounds_.value();
  const Duration slack = counter_drift(lead.at - bounds.at, rates);
  bounds = {lead.at, bounds.least - slack, bounds.most + slack};
  const Duration least = lead.least - bounds.most;
  const Duration most = lead.most - bounds.least;
  if (least > 0ns) return Shift{most_met_, lead.at, least, most, true};
  if (most < 0ns) return Shift{least_met_, lead.at, least, most, true};
  if (lead.least + kReadMargin >= bounds.least) least_met_ = lead.at;
  if (lead.most - kReadMargin <= bounds.most) most_met_ = lead.at;
  bounds = {lead.at, std::max(lead.least, bounds.least), std::min(lead.most, bounds.most)};
  return std::nullopt;
}

std::optional<Shift> CounterWatch::creep(const LeadBounds& lead, Duration jitter,
                                         const Rates& rates) {
  const Duration back = lead.least - foothold_.least;
  const Duration out = lead.most - foothold_.most;
  const int way = back > 0ns ? 1 : -1;
  const Duration step =
      std::min(way * back, way * out) - counter_drift(lead.at - foothold_.at, rates);
  // One direction has become faster, by more than it can have been late before.
  const bool stepped =
      step > foothold_lateness_ + jitter + 2 * kReadMargin && std::chrono::abs(back - out) < step;
  const bool under_way = step > 0ns || steps_ != 0;
  if (!stepped && under_way && ++since_foothold_ < kMostExchangesPerStep) return std::nullopt;
  const bool goes_on = stepped && steps_ * way > 0;
  if (!goes_on) creeping_since_ = foothold_.at;
  gain_foothold(lead, (goes_on ? steps_ : 0) + (stepped ? way : 0));
  if (std::abs(steps_) < kStepsOfACreep) return std::nullopt;
  return Shift{creeping_since_, lead.at, way * step, way * step, false, true};
}

}  // namespace sc
