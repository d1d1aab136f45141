#pragma once

// Keeps the horizon on the servers' disks ahead of the frames, so that no frame waits for a disk.
//
// No frame may pass the horizon that a majority has saved: after a power cut it is the only proof
// that steering stopped. All the time up to it then counts as steered, and costs width. So it runs
// only as far ahead as the disks' speed demands.

#include <optional>

#include "protocol/quorum/register.h"
#include "protocol/steering/frame.h"

namespace sc {

class SavedHorizon {
 public:
  // Before each frame. `newest` is committed; `saved`: so is every save that frames asked for.
  void observe(const Frame& newest, bool saved, Duration frame_period, LocalTime now);
  // Moves the saved horizon of the frame after `newest` on, if that is due, and says how to propose
  // it. Nothing if the frame has to wait for a save that is under way.
  std::optional<Durability> cover(Frame& next, bool durable);

  // A renewal adds one step, when less than one is left. The steps are these, and their doubles.
  static constexpr Duration kShortestStep = 2500ms;
  static constexpr Duration kLongestStep = 16 * kShortestStep;
  static constexpr Duration kFarthestAhead = 2 * kLongestStep;  // of the frames' horizon

 private:
  static Duration longest_step_within(Duration length);
  void adapt(Duration save_took);

  ClusterTime on_disk_;  // of a majority
  std::optional<LocalTime> observed_at_;
  Duration since_observed_{};
  std::optional<Duration> saving_for_;  // the renewal that is under way
  bool waited_ = false;                 // the last frame was saved before it committed
  Duration step_ = kShortestStep;
};

}  // namespace sc
