#pragma once

// What an agent publishes, and the one function that turns it into a span at any later moment.
// The library and the simulator both read through it.

#include <array>
#include <memory>
#include <optional>

#include "common/time/delay.h"
#include "common/time/lease.h"
#include "common/time/oscillator.h"
#include "common/time/span.h"
#include "common/time/trail.h"

namespace sc {

// Reads of this host may have been wrong if their spans touch [from, to].
struct DoubtfulWindow {
  uint64_t count = 0;  // how often that has happened; 0: never. The window is the latest.
  ClusterTime from;
  ClusterTime to;

  bool operator==(const DoubtfulWindow&) const = default;
  void fields(auto& visit) { visit(count, from, to); }
};

// Whether its numbers are small enough for `read_slot`.
bool reasonable(const Span& span);
bool reasonable(const Undelayed& held);
bool reasonable(const Course& course);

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

// What applications read. Two spans of delayed time hold, and a read is their intersection. The
// slot's own carries on from the last slot, or follows the servers' trail. The other comes from
// recent edges of the agent's, and first narrows.
struct DelayedSlot {
  Slot slot;
  std::optional<Undelayed> held;  // absent: the slot's span alone
  Span estimate;                  // the agent's own, of T, as of the slot's
  Course course;                  // of the slot's span, which holds without it too

  // From a slot with the agent's estimate. `last` is the one before in the same scope, unless the
  // agent has since found its own clocks wrong. At no later instant is the result wider than
  // `last`, unless the estimate is; so no width jumps, however late the slot is published.
  static DelayedSlot of(const Slot& undelayed, const DelayedSlot& last,
                        const std::optional<Trail>& trail = {});
  // The other way.
  Slot undelayed() const;
  Span at(LocalTime counter) const;  // without kReadMargin
  // What the agent's estimate alone gives. SlotChain::hand_over may pass its edges on to readers.
  Span offered_at(LocalTime counter) const;
  // Of a leased slot: with a refusal limit so low that no read outlasts the expiry. Every release
  // of the library obeys that limit, whatever becomes of the agent.
  DelayedSlot until(ClusterTime expiry) const;
  // Likewise: what serves the reads that it refuses.
  DelayedSlot with_base(const Estimate& base) const;
};

// The slots of one scope, one after another.
class SlotChain {
 public:
  SlotChain() = default;
  explicit SlotChain(const DelayedSlot& left, const std::optional<HeldLease>& lease = {})
      : slot_(left), lease_(lease) {}

  // `doubted`: the agent has found its own clocks in doubt since the last one.
  // `raised`: the sum of what it has added to the upper edge for steps of the wall clock. Readers
  // were adding the last of that themselves, so their own edges move with it.
  void advance(const Slot& undelayed, bool doubted, Duration raised = 0ns,
               const std::optional<Trail>& trail = {}, const std::optional<HeldLease>& lease = {});
  const DelayedSlot& slot() const { return slot_; }
  // Of that slot. It may outlast the agent's, until a slot of the base span gives no wider reads.
  const std::optional<HeldLease>& lease() const { return lease_; }

  // A slot has room for one narrowing edge on each side. If a sync comes early, the old edge is
  // still the better one for a while, and stays. This is when the new one overtakes it, or when a
  // lease lapses that the agent no longer holds, or kNever.
  LocalTime next_handover() const { return std::min({handovers_[0], handovers_[1], lapses_}); }
  // Puts in the edges that are due. True if the slot has changed, and must be published again.
  bool hand_over(LocalTime now);

 private:
  bool outlasts_lease(const DelayedSlot& base);
  void plan_handovers();

  DelayedSlot slot_;
  std::array<LocalTime, 2> handovers_{kNever, kNever};  // of the lower edge and the upper
  Duration raised_{};
  std::optional<HeldLease> lease_;
  std::shared_ptr<const DelayedSlot> base_;  // the chain of base spans goes on during a lease
  LocalTime lapses_ = kNever;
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

// Both spans of a slot, once the counter is known to have advanced by between `least` and `most`
// since the estimate. Those are at most 2 * kLongestElapsed in size.
struct SlotSpans {
  Span own;
  Span other;
  Duration gain{};  // see `within_limit`

  SlotSpans(const Span& estimate, const RateRange& per_tick, const std::optional<Undelayed>& held,
            Duration least, Duration most, const Course& course = {})
      : own(course.moved(estimate, least, most, per_tick)), other(own) {
    if (!held || least < -kLongestElapsed || most > kLongestElapsed) return;
    other = held->delayed(least, most);
    gain = held->gain();
    if (intersect(own, other).crossed()) own = other;
  }

  Span both() const { return intersect(own, other); }
};

// The last step of a read. Servers judge by the agent's own span whether a host can still be read,
// so the caller takes `gain` off the era's limit: no read outlasts that span.
inline SlotRead within_limit(const Span& without_margin, Duration limit) {
  const Span span = without_margin.padded(kReadMargin);
  const bool too_wide = span.latest - span.earliest > 2 * limit;
  return {too_wide ? Refusal::too_wide : Refusal::none, span};
}

// The span at `now`. `limit` can lower the era's refusal limit, but not raise it.
inline SlotRead read_slot(const Slot& slot, const RawReading& now,
                          Duration limit = kLargestDuration,
                          const std::optional<Undelayed>& held = {}, const Course& course = {}) {
  if (slot.era.id == 0 || now.markers.boot != slot.baseline.reading.markers.boot)
    return {Refusal::not_synced, {}};
  if (slot.baseline.broken(now)) return {Refusal::clock_break, {}};
  const Gap gap = slot.baseline.gap(now);
  const Duration elapsed = now.counter - slot.estimate.as_of;
  if (std::chrono::abs(elapsed) > kLongestElapsed || gap.most() - gap.least() >= kLongestElapsed)
    return {Refusal::too_wide, {}};
  // The baseline may be a second older than the span, so `broken` misses most steps back.
  if (elapsed + gap.most() < -kReadMargin) return {Refusal::clock_break, {}};
  const SlotSpans spans(slot.estimate.span, slot.per_tick, held, elapsed + gap.least(),
                        elapsed + gap.most(), course);
  return within_limit(spans.both(), std::min(limit, slot.era.refuse - spans.gain));
}

}  // namespace sc
