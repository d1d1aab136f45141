#pragma once

// Keeps the horizon on the servers' disks ahead of the frames, so that no frame waits for a disk.
//
// No frame may pass the horizon that a majority has saved: after a power cut it is the only floor
// under a new era that trusts no wall clock. The further ahead it runs, the longer the disks may
// stall, and the longer that era may have to wait. journal/saved-horizon.md has the figures.

#include <optional>

#include "protocol/steering/stored_frame.h"

namespace sc {

class SavedHorizon {
 public:
  // A renewal adds one step, once less than the reserve is left. One is under way at a time.
  static constexpr Duration kStep = 10s;
  static constexpr Duration kReserve = 45s;
  static constexpr Duration kAhead = kReserve + kStep;  // of the frames' horizon, at most

  // Below kDatedErasLevel a steerer of 0.4.0 may have made the last frame. Its steps are 2.5 s and
  // the doubles of that up to this, and it runs up to two ahead.
  static constexpr Duration kLongestOldStep = 40s;
  static constexpr Duration kFarthestAhead = 2 * kLongestOldStep;
  static_assert(kAhead <= kFarthestAhead);

  // Before each frame. `newest` is committed; `saved`: so is every save that frames asked for.
  void observe(const Frame& newest, bool saved, uint32_t feature_level);
  // Moves the saved horizon of the frame after `newest` on, if that is due, and says how to propose
  // it. Nothing if the frame has to wait for a save that is under way.
  std::optional<Durability> cover(Frame& next, bool durable);

 private:
  ClusterTime on_disk_;  // of a majority
};

}  // namespace sc
