#include "library/reader/clock_memory.h"

#include <memory>
#include <tuple>

#include "common/time/wall_steps.h"

namespace sc {

ClockMemory::~ClockMemory() {
  for (const Steps* next = steps_.load(); next != nullptr;)
    delete std::exchange(next, next->replaced);
}

// Markers that have changed stay so, and need no memory.
void ClockMemory::observe(const Slot& slot, const RawReading& now) {
  const Baseline& baseline = slot.baseline;
  const LocalTime reached = std::max(slot.estimate.as_of, baseline.reading.counter);
  if (slot.era.id != 0 && now.markers.continues(baseline.reading.markers) &&
      now.counter - reached + baseline.gap(now).most() < -kReadMargin)
    went_back_ = sync_of(slot);
}

Duration ClockMemory::uncovered_steps(const Slot& slot, Duration covered,
                                      const ClockSource& source) {
  for (;;) {
    // Loaded first, so that a sum which is older than its own can't pass for a step.
    const Steps* last = steps_.load();
    const Duration sum = source.wall_steps();
    const uint64_t sync = sync_of(slot);
    Steps seen = last != nullptr && last->sync == sync ? *last : Steps{sync, covered, covered};
    if (sum != seen.sum) {
      seen = {sync, seen.origin, sum,
              std::min(seen.forward + lost_time(seen.sum, sum), kLongestElapsed), last};
      auto kept = std::make_unique<const Steps>(seen);
      if (!steps_.compare_exchange_strong(last, kept.get())) continue;
      std::ignore = kept.release();
    }
    // An agent that has raised the page's sum since has covered at least that much.
    return std::max(lost_time(covered, sum), seen.forward - lost_time(seen.origin, covered));
  }
}

}  // namespace sc
