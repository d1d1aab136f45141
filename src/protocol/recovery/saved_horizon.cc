#include "protocol/recovery/saved_horizon.h"

#include <algorithm>
#include <utility>

namespace sc {

Duration SavedHorizon::longest_step_within(Duration length) {
  Duration step = kLongestStep;
  while (step > length && step >= kShortestStep) step /= 2;
  return step < kShortestStep ? 0ns : step;
}

// A renewal may have to queue behind another save, so a step lasts for more than two.
void SavedHorizon::adapt(Duration save_took) {
  step_ = std::max(longest_step_within(5 * save_took), kShortestStep);
}

void SavedHorizon::observe(const Frame& newest, bool saved, Duration frame_period, LocalTime now) {
  const Duration last_step = longest_step_within(newest.saved_horizon - newest.horizon);
  if (!observed_at_) step_ = std::max(last_step, kShortestStep);
  since_observed_ = now - observed_at_.value_or(now);
  observed_at_ = now;
  if (saved) {
    on_disk_ = newest.saved_horizon;
    if (saving_for_) adapt(*saving_for_);
    saving_for_.reset();
    return;
  }
  // At most one renewal is unsaved, perhaps an earlier steerer's. It added one step to a horizon
  // that was on disk, and that no committed frame has passed.
  on_disk_ = std::max(on_disk_, newest.saved_horizon - last_step);
  // A long gap between frames is the network's doing, not the disks'.
  if (on_disk_ < newest.saved_horizon)
    saving_for_ = saving_for_.value_or(0ns) + std::min(since_observed_, 4 * frame_period);
}

std::optional<Durability> SavedHorizon::cover(Frame& next, bool durable) {
  const bool renewing = on_disk_ < next.saved_horizon;
  const bool beyond = next.horizon > on_disk_;
  if (beyond && renewing && !durable) return std::nullopt;
  // Two in a row: the first took longer to save than it had run ahead.
  if (std::exchange(waited_, durable || beyond) && beyond) adapt(since_observed_);
  if (waited_) {
    // Just short of two steps, which a successor would take for one longer step.
    next.saved_horizon = std::max(next.saved_horizon, next.horizon + 2 * step_ - 1ns);
    on_disk_ = next.saved_horizon;  // by the time that it is committed
    return Durability::before_commit;
  }
  if (renewing || next.horizon + step_ <= next.saved_horizon) return Durability::none;
  next.saved_horizon += step_;
  saving_for_ = 0ns;
  return Durability::soon;
}

}  // namespace sc
