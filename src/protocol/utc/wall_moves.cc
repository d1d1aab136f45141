#include "protocol/utc/wall_moves.h"

#include <numeric>
#include <utility>

namespace sc {
namespace {

// Legs run from one of chronyd's updates to the next. A shorter one would give a noisy pace.
constexpr Duration kShortestLeg = 1s;
// Past any limit on width, and far from overflow.
constexpr Duration kFurthest = kLargestDuration / 256;

Duration clamped(std::chrono::duration<double, std::nano> time) {
  return std::chrono::round<Duration>(std::clamp<decltype(time)>(time, -kFurthest, kFurthest));
}

}  // namespace

void WallMoves::Straying::add(Duration ahead, Duration elapsed) {
  const double pace = 1.0 * last_gain_ / last_leg_;
  const Duration off = abs(clamped(1.0 * ahead - 1.0 * start_ - pace * elapsed));
  furthest_.back() = std::max(furthest_.back(), off);
}

void WallMoves::Straying::end_leg(Duration ahead, Duration elapsed) {
  last_gain_ = clamped(1.0 * ahead - 1.0 * start_);
  last_leg_ = elapsed;
  start_ = ahead;
  furthest_.emplace_back();
  if (furthest_.size() > kUpdatesKept + 1) furthest_.pop_front();
}

// A leg that is in the fit also tilts it. A line through eight measurements lags a bend by up to
// twice what that adds in one leg, so the largest counts twice.
Duration WallMoves::Straying::total() const {
  const Duration tilt =
      furthest_.size() > 1 ? *std::max_element(furthest_.begin(), furthest_.end() - 1) : 0ns;
  return std::reduce(furthest_.begin(), furthest_.end(), tilt);
}

void WallMoves::on_reply(const Tracking& tracking, bool is_update, const WallReading& clock) {
  const Duration raw = clock.wall - clock.adjusted;
  if (last_reply_) {
    corrections_ = clamped(corrections_ - tracking.gain * (raw - *last_reply_) -
                           (is_update ? tracking.last_offset : 0ns));
  }
  const Duration wall = clock.adjusted - leaps_;
  const Duration believed_even = wall + tracking.correction - corrections_;
  if (!std::exchange(last_reply_, raw)) {
    wall_.start(wall);
    believed_even_.start(believed_even);
    leg_start_ = raw;
    return;
  }
  const Duration elapsed = raw - leg_start_;
  wall_.add(wall, elapsed);
  believed_even_.add(believed_even, elapsed);
  leg_may_end_ |= is_update;
  if (!leg_may_end_ || elapsed < kShortestLeg) return;
  wall_.end_leg(wall, elapsed);
  believed_even_.end_leg(believed_even, elapsed);
  leg_start_ = raw;
  leg_may_end_ = false;
}

}  // namespace sc
