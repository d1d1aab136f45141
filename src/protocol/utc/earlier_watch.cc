#include "protocol/utc/earlier_watch.h"

#include <cmath>
#include <numeric>

namespace sc {

std::optional<UtcSpan> EarlierWatch::utc(const Tracking& tracking, const WallReading& clock) const {
  const auto& measurement = tracking.measurement;
  if (!measurement) return std::nullopt;
  const Duration elapsed = clock.wall - clock.adjusted - leg_start_;
  const auto off = 1.0 * clock.adjusted - 1.0 * leaps_ - 1.0 * wall_.start -
                   1.0 * wall_.last_gain / wall_.last_leg * elapsed;
  const auto sum = [](const Straying& one) {
    return std::accumulate(one.furthest.begin(), one.furthest.end(), 0.0ns);
  };
  // A move also tilts chronyd's fit, by up to as much again.
  const auto moved = 2 * (abs(off) + std::min(sum(wall_), sum(chronyds_)));
  if (moved > 1h) return std::nullopt;
  const UtcTime now{clock.wall + tracking.correction};
  return UtcSpan{now, now}.padded(std::chrono::ceil<Duration>(moved) + tracking.bound +
                                  abs(measurement->ahead));
}

}  // namespace sc
