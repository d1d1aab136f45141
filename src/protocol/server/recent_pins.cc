#include "protocol/server/recent_pins.h"

#include <algorithm>

namespace sc {
namespace {

// A track reaches this far back from its newest pin, so a request may have waited a little.
constexpr Duration kReach = kDelay + 5ms;

// Where the lower and the upper edge of `next`, going back, meet those of the pin before it.
std::array<LocalTime, 2> meetings(const Pin& pin, const Pin& next, const Rates& rates) {
  const Span held = pin.estimate(next.at.ticks, rates).span;
  const int64_t closing_ppm = std::max(2 * (pin.era.oscillator_ppm + pin.era.slew_ppm), 1U);
  const auto meeting = [&](Duration gain) {
    return std::max(next.at.ticks - std::clamp<Duration>(gain, 0ns, 1s) * 1'000'000 / closing_ppm,
                    pin.at.ticks);
  };
  return {meeting(next.span.earliest - held.earliest), meeting(held.latest - next.span.latest)};
}

// From the one pin to the other, as far as a hold could run that way.
Track::Lines through(const Pin& oldest, const Pin& newest, const Rates& rates) {
  const Duration ticks = newest.at.ticks - oldest.at.ticks;
  const auto rate = [&](Duration rise) {
    const RateRange& held = rates.held_per_tick;
    return Scale{std::clamp(rise, held.least(ticks), held.most(ticks)).count(), ticks.count()};
  };
  return {newest.at.ticks,
          newest.span,
          {rate(newest.span.earliest - oldest.span.earliest),
           rate(newest.span.latest - oldest.span.latest)}};
}

}  // namespace

// Each stretch of the past is left to one pin, whose edges bend only outward. So a line that is
// outside those at both ends of the stretch is outside them throughout. Any lines and any stretches
// would do: these only make the track narrow.
void RecentPins::add(const Pin& pin, const Rates& rates) {
  const LocalTime from = pin.at.ticks - kReach;
  if (!pins_.empty() && pin.at.ticks < pins_.back().at.ticks) pins_.clear();
  pins_.push_back(pin);
  while (pins_.size() > 1 && pins_[1].at.ticks <= from) pins_.erase(pins_.begin());
  track_ = {};
  if (pins_.front().at.ticks > from) return;

  Track::Lines past = through(pins_.front(), pin, rates);
  std::array begins{from, from};
  for (size_t n = 0; n < pins_.size(); ++n) {
    auto ends = n + 1 < pins_.size() ? meetings(pins_[n], pins_[n + 1], rates)
                                     : std::array{pin.at.ticks, pin.at.ticks};
    for (LocalTime& end : ends) end = std::max(end, from);
    for (const auto& [lower, upper] : {begins, ends}) {
      past.span.earliest -=
          std::max(past.at(lower).earliest - pins_[n].estimate(lower, rates).span.earliest, 0ns);
      past.span.latest +=
          std::max(pins_[n].estimate(upper, rates).span.latest - past.at(upper).latest, 0ns);
    }
    begins = ends;
  }
  constexpr Duration kRounding = 3ns;  // `at` is so far outside the exact line
  past.span = past.span.padded(kRounding);
  track_ = {.past = past,
            .held = {pin.at.ticks, pin.span, rates.held_per_tick},
            .from = from,
            .until = pin.at.ticks + pin.hold};
}

}  // namespace sc
