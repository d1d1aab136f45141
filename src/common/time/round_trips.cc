#include "common/time/round_trips.h"

#include <algorithm>
#include <utility>

namespace sc {

void RoundTrips::add(Duration round_trip) {
  constexpr int kSettled = 8;
  round_trip = std::max(round_trip, 1ns);
  if (last_ == 0ns) {
    last_ = least_ = unloaded_ = smoothed_ = round_trip;
    deviation_ = round_trip / 2;
  }
  count_ = std::min(count_ + 1, kSettled);
  const Duration change = std::chrono::abs(round_trip - std::exchange(last_, round_trip));
  jitter_ += (change - jitter_) / (change > jitter_ ? 4 : 16);
  lateness_ = std::max(round_trip - least_, 0ns);
  // Until the least is known, the change from the last round trip is the better guide.
  const Duration late =
      count_ < kSettled ? change : std::min(lateness_, 2 * usual_lateness_ + 100us);
  usual_lateness_ += (late - usual_lateness_) / count_;
  least_ = std::min(round_trip, least_ + lateness_ / 32);
  unloaded_ = std::min(least_, unloaded_ + (least_ - unloaded_) / 1024);
  // As TCP does (RFC 6298).
  deviation_ += (std::chrono::abs(round_trip - smoothed_) - deviation_) / 4;
  smoothed_ += (round_trip - smoothed_) / count_;
}

}  // namespace sc
