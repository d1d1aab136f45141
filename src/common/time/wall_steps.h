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

// Follows the sum, so that a step back can't hide a later one forward.
class WallSteps {
 public:
  explicit WallSteps(std::optional<Duration> sum = std::nullopt) : sum_(sum) {}

  // Returns what the counter may have lost since the last call.
  Duration observe(Duration sum) { return lost_time(std::exchange(sum_, sum).value_or(sum), sum); }
  const std::optional<Duration>& sum() const { return sum_; }

 private:
  std::optional<Duration> sum_;
};

// A running agent looks at the sum at least this often, however seldom it syncs.
inline constexpr Duration kWatchPeriod = 300ms;

// The sum keeps no history. So if no agent was there to see them one by one, any change of it may
// hide a step forward behind one back. A running agent records a step at once, and shows that it
// runs by `watched`, when it last found the sum as recorded. One of 0.4.0 shows it only by the
// slot.
inline bool steps_went_unwatched(const Slot& slot, LocalTime now, Duration recorded, Duration sum,
                                 std::optional<LocalTime> watched) {
  constexpr Duration kAgentGone = kWatchPeriod + 100ms;
  if (sum == recorded || (watched && *watched <= now && *watched >= now - kAgentGone)) return false;
  return now - std::max(slot.estimate.as_of, slot.baseline.reading.counter) > kAgentGone;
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

}  // namespace sc
