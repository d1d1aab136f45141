#include "library/reader/clock_memory.h"

#include <memory>
#include <tuple>

namespace sc {

namespace {

// Markers that have changed stay so, and need no memory.
bool is_behind(const Slot& slot, const RawReading& now) {
  const Baseline& baseline = slot.baseline;
  const LocalTime reached = std::max(slot.estimate.as_of, baseline.reading.counter);
  return now.markers.continues(baseline.reading.markers) &&
         now.counter - reached + baseline.gap(now).most() < -kReadMargin;
}

}  // namespace

ClockMemory::~ClockMemory() {
  for (const Entry* next = last_.load(); next != nullptr;)
    delete std::exchange(next, next->replaced);
}

// On one oscillator, only a sync moves `as_of`. A span that is carried to another keeps its basis.
// A sync may keep that too, and then only the next one shows.
bool ClockMemory::Seen::holds_for(const Slot& slot) const {
  return basis == slot.estimate.basis &&
         (oscillator != slot.baseline.oscillator || as_of == slot.estimate.as_of);
}

// A new sum on the page is one that the clock has had, and the agent has covered its rise.
void ClockMemory::Seen::follow_page(Duration page_sum) {
  if (page_sum == covered) return;
  owed += lost_time(std::exchange(sum, page_sum), page_sum);
  owed -= lost_time(std::exchange(covered, page_sum), page_sum);
}

void ClockMemory::Seen::follow_steps(Duration page_sum, const Summit& summit,
                                     const ClockSource& source) {
  // A count that fell is a new page's. With nothing owed, there is nothing to credit.
  if (std::exchange(summits, summit.count) < summit.count && owed > 0ns) follow_page(summit.sum);
  follow_page(page_sum);
  const Duration clock_sum = source.wall_steps(sum);
  owed += lost_time(std::exchange(sum, clock_sum), clock_sum);
  owed = std::clamp(owed, lost_time(covered, sum), kLongestElapsed);
}

bool ClockMemory::went_back(const Slot& slot) const {
  const Entry* last = last_.load();
  return last != nullptr && last->seen.went_back && last->seen.holds_for(slot);
}

std::optional<ClockMemory::Findings> ClockMemory::observe(
    Version version, const Slot& slot, const RawReading& now, std::optional<Duration> covered,
    const Summit& summit, std::optional<LocalTime> watched, const ClockSource& source) {
  if (slot.era.id == 0) return Findings{};
  // Loaded before the clock's sum, so that a sum which is older than its own can't pass for a step.
  const Entry* last = last_.load();
  if (last != version) return std::nullopt;
  Seen before{slot.baseline.oscillator, slot.estimate.as_of, slot.estimate.basis};
  before.covered = before.sum = covered.value_or(0ns);
  before.summits = summit.count;
  if (last != nullptr && last->seen.holds_for(slot)) before = last->seen;

  Seen seen = before;
  seen.oscillator = slot.baseline.oscillator;
  seen.as_of = slot.estimate.as_of;
  seen.went_back |= is_behind(slot, now);
  if (covered) seen.follow_steps(*covered, summit, source);
  if (seen != before) {
    auto kept = std::make_unique<const Entry>(seen, last);
    if (!last_.compare_exchange_strong(last, kept.get())) return std::nullopt;
    std::ignore = kept.release();
  }
  const bool unwatched = steps_went_unwatched(slot, now.counter, seen.covered, seen.sum, watched);
  return Findings{seen.went_back || unwatched, seen.owed,
                  !seen.went_back && seen.owed == 0ns && seen.sum == seen.covered};
}

}  // namespace sc
