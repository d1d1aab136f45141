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
  clock_break,  // a suspend, a hypervisor's warning, or both clocks behind the span
};

struct SlotRead {
  Refusal refusal = Refusal::none;
  Span span;  // only if not refused
};

// The last step of a read, once the counter is known to have advanced by between `least` and `most`
// since the estimate. Both are at most 2 * kLongestElapsed in size.
inline SlotRead widen(const Span& estimate, const RateRange& per_tick, Duration least,
                      Duration most, Duration limit) {
  const Span span =
      Span{estimate.earliest + per_tick.least(least), estimate.latest + per_tick.most(most)}.padded(
          kReadMargin);
  const bool too_wide = span.latest - span.earliest > 2 * limit && !planted("no-refusal");
  return {too_wide ? Refusal::too_wide : Refusal::none, span};
}

// The span at `now`. `limit` can lower the era's refusal limit, but not raise it.
inline SlotRead read_slot(const Slot& slot, const RawReading& now,
                          Duration limit = kLargestDuration) {
  if (slot.era.id == 0 || now.markers.boot != slot.baseline.reading.markers.boot)
    return {Refusal::not_synced, {}};
  if (slot.baseline.broken(now)) return {Refusal::clock_break, {}};
  const Gap gap = slot.baseline.gap(now);
  const Duration elapsed = now.counter - slot.estimate.as_of;
  if (std::chrono::abs(elapsed) > kLongestElapsed || gap.most() - gap.least() >= kLongestElapsed)
    return {Refusal::too_wide, {}};
  // The baseline may be a second older than the span, so `broken` misses most steps back.
  if (elapsed + gap.most() < -kReadMargin && !planted("span-runs-backward"))
    return {Refusal::clock_break, {}};
  return widen(slot.estimate.span, slot.per_tick, elapsed + gap.least(), elapsed + gap.most(),
               std::min(limit, slot.era.refuse));
}

}  // namespace sc
