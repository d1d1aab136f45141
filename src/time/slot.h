#pragma once

// What an agent publishes, and the one function that turns it into a span at any later moment.
// The library and the simulator both read through it.

#include <optional>

#include "time/oscillator.h"
#include "time/span.h"

namespace sc {

// Reads of this host may have been wrong if their spans touch [from, to].
struct DoubtfulWindow {
  uint64_t count = 0;  // how often that has happened; 0: never. The window is the latest.
  ClusterTime from;
  ClusterTime to;

  bool operator==(const DoubtfulWindow&) const = default;
  void fields(auto& visit) { visit(count, from, to); }
};

struct Slot {
  Baseline baseline;
  Era era;             // id 0: there is no span
  Estimate estimate;   // on the baseline's oscillator, without kReadMargin: reads add that
  RateRange per_tick;  // the era's, worked out ahead so that no read divides
  DoubtfulWindow doubtful;

  Slot() = default;
  Slot(const Baseline& clocks, const Era& timescale, const std::optional<Estimate>& held,
       const DoubtfulWindow& window = {})
      : baseline(clocks), doubtful(window) {
    if (!held) return;
    era = timescale;
    estimate = *held;
    per_tick = era.rates().cluster_per_tick;
  }

  // Whether every number is small enough for `read_slot`.
  bool valid() const;
};

enum class Refusal : uint8_t {
  none,
  not_synced,   // the agent has no span, or left this one in another boot
  too_wide,     // past the refusal limit
  clock_break,  // a suspend or a hypervisor's warning since the span was made
};

struct SlotRead {
  Refusal refusal = Refusal::none;
  Span span;  // only if not refused
};

// The part of `read_slot` that follows the check of the markers.
inline SlotRead widen(const Slot& slot, LocalTime counter, const Gap& gap, Duration limit) {
  const Duration elapsed = counter - slot.estimate.as_of;
  if (std::chrono::abs(elapsed) > kLongestElapsed || gap.most() - gap.least() >= kLongestElapsed)
    return {Refusal::too_wide, {}};
  const Span span = Span{slot.estimate.span.earliest + slot.per_tick.least(elapsed + gap.least()),
                         slot.estimate.span.latest + slot.per_tick.most(elapsed + gap.most())}
                        .padded(kReadMargin);
  if (span.half_width() > std::min(limit, slot.era.refuse) && !planted("no-refusal"))
    return {Refusal::too_wide, {}};
  return {Refusal::none, span};
}

// The span at `now`. `limit` can lower the era's refusal limit, but not raise it.
inline SlotRead read_slot(const Slot& slot, const RawReading& now,
                          Duration limit = kLargestDuration) {
  if (slot.era.id == 0 || now.markers.boot != slot.baseline.reading.markers.boot)
    return {Refusal::not_synced, {}};
  if (slot.baseline.broken(now)) return {Refusal::clock_break, {}};
  return widen(slot, now.counter, slot.baseline.gap(now), limit);
}

}  // namespace sc
