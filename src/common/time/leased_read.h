#pragma once

// A leased slot ends at its expiry by a lowered limit on width, since that is all that a library of
// 0.6.0 obeys. But a read is also that wide, long before the expiry, while it covers a step of the
// wall clock or a gap between the host's clocks. So the expiry itself says when the base span is
// due.

#include "common/time/wall_steps.h"

namespace sc {

// What serves a read that the lowered limit refuses. `leased` has the era's own limit. Nothing, if
// the lease has lapsed and there is no base span.
inline std::optional<DelayedSlot> past_lowered_limit(const DelayedSlot& leased,
                                                     const HeldLease& lease, const RawReading& now,
                                                     Duration lost) {
  const SlotRead read = read_covered(leased, now, lost);
  if (read.refusal == Refusal::none && serves_hosts(read.span, lease.expiry)) return leased;
  if (!lease.base) return std::nullopt;
  return leased.with_base(*lease.base);
}

}  // namespace sc
