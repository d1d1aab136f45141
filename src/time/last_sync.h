#pragma once

// A machine that was frozen with all its clocks shows it only when something sets its wall clock
// right. So a read covers any step forward that no sync has tested, unless one soon will.

#include <algorithm>

#include "time/slot.h"

namespace sc {

struct LastSync {
  Duration wall_steps{};  // the sum of all steps, as of the last sync that tested them
  LocalTime next_due;     // after this, the host counts as not syncing

  bool operator==(const LastSync&) const = default;
};

// Raises the upper edge of a read by the time that the counter may have lost, going by a `step`.
inline SlotRead cover_step(SlotRead read, const Slot& slot, const RawReading& now, Duration step,
                           Duration limit) {
  if (read.refusal != Refusal::none) return read;
  // What the witness gained on the counter is covered already.
  const Duration lost = std::clamp(step - slot.baseline.gap(now).most(), 0ns, kLongestElapsed);
  read.span.latest += slot.per_tick.most(lost);
  if (read.span.half_width() > limit) read.refusal = Refusal::too_wide;
  return read;
}

}  // namespace sc
