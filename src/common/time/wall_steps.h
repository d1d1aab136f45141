#pragma once

// A hypervisor may freeze a machine with all its clocks, and set its wall clock forward afterwards.
// Nothing tells that from an ordinary correction. So from the first read after a forward step, the
// upper edge covers the time that the counter may have lost, until other nodes have been heard.
//
// Readers, agents and servers all go by the sum of the wall clock's steps against the counter.

#include <algorithm>
#include <optional>
#include <utility>

#include "common/time/slot.h"

namespace sc {

// Wall clocks that are set for one reason, as after a thaw, all step within this.
inline constexpr Duration kStepsTogether = 250ms;

// What the counter may have lost since the sum was `before`.
inline Duration lost_time(Duration before, Duration sum) {
  return std::clamp<Duration>(sum - before, 0ns, kLongestElapsed);
}

// A running daemon looks at the sum at least this often, however seldom it syncs.
inline constexpr Duration kWatchPeriod = 300ms;
// A process that has not run for longer than this was stopped or paused.
inline constexpr Duration kLongestAbsence = kWatchPeriod + 100ms;

// In place of the time since the last look, if steps are known to have come together in it.
inline constexpr Duration kStepsMissed = Duration::max();

// The sum keeps no history. So if nobody was there to see the steps one by one, any change of it
// may hide a step forward behind one back. `unseen` is the time since it was found as `before`.
inline bool may_hide_a_step(Duration before, Duration sum, Duration unseen) {
  return unseen == kStepsMissed || (sum != before && unseen > kLongestAbsence);
}

// Follows the sum, so that a step back can't hide a later one forward.
class WallSteps {
 public:
  explicit WallSteps(std::optional<Duration> sum = std::nullopt) : sum_(sum) {}

  // Returns what the counter may have lost in the time `unseen` since the last look, or nothing if
  // that has no bound.
  std::optional<Duration> observe(Duration sum, Duration unseen) {
    const Duration before = std::exchange(sum_, sum).value_or(sum);
    if (may_hide_a_step(before, sum, unseen)) return std::nullopt;
    return lost_time(before, sum);
  }
  const std::optional<Duration>& sum() const { return sum_; }

 private:
  std::optional<Duration> sum_;
};

// The same test for a reader. A running agent records a step at once, and shows that it runs by
// `watched`, when it last found the sum as recorded. One of 0.4.0 shows it only by the slot.
inline bool steps_went_unwatched(const Slot& slot, LocalTime now, Duration recorded, Duration sum,
                                 std::optional<LocalTime> watched) {
  LocalTime seen = std::max(slot.estimate.as_of, slot.baseline.reading.counter);
  if (watched && *watched <= now) seen = std::max(seen, *watched);
  return sum != recorded && may_hide_a_step(recorded, sum, now - seen);
}

// The last sum that an agent covered before it saw a step back. A reader that missed both would
// otherwise find the agent's sum unchanged.
struct Summit {
  uint64_t count = 0;
  Duration sum{};
};

// A read, with its upper edge raised by `lost`.
inline SlotRead cover_step(SlotRead read, const Slot& slot, const RawReading& now, Duration lost,
                           Duration limit) {
  if (read.refusal != Refusal::none) return read;
  // What the witness gained on the counter is covered already.
  read.span.latest += slot.per_tick.most(std::max(lost - slot.baseline.gap(now).most(), 0ns));
  if (read.span.half_width() > limit) read.refusal = Refusal::too_wide;
  return read;
}

// A whole read, by a counter that may have `lost` so much. `limit` is as for `read_slot`.
inline SlotRead read_covered(const DelayedSlot& page, const RawReading& now, Duration lost,
                             Duration limit = kLargestDuration) {
  limit = std::min(limit, page.slot.era.refuse);
  const SlotRead read = read_slot(page.slot, now, limit, page.held, page.course);
  return lost > 0ns ? cover_step(read, page.slot, now, lost, limit) : read;
}

}  // namespace sc
