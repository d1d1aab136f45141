#include "protocol/recovery/saved_horizon.h"

#include <algorithm>

namespace sc {

// An unsaved renewal, perhaps an earlier steerer's, added one step to a horizon that was on disk.
void SavedHorizon::observe(const Frame& newest, bool saved, uint32_t feature_level) {
  const Duration step = feature_level < kDatedErasLevel ? kLongestOldStep : kStep;
  on_disk_ = saved ? newest.saved_horizon : std::max(on_disk_, newest.saved_horizon - step);
}

std::optional<Durability> SavedHorizon::cover(Frame& next, bool durable) {
  const bool renewing = on_disk_ < next.saved_horizon;
  const bool beyond = next.horizon > on_disk_;
  if (beyond && renewing && !durable) return std::nullopt;
  if (durable || beyond) {
    next.saved_horizon = std::max(next.saved_horizon, next.horizon + kAhead);
    on_disk_ = next.saved_horizon;  // by the time that it is committed
    return Durability::before_commit;
  }
  if (renewing || next.horizon + kReserve <= next.saved_horizon) return Durability::none;
  next.saved_horizon += kStep;
  return Durability::soon;
}

}  // namespace sc
