#pragma once

#include "common/time/units.h"

namespace sc {

// No agent waits longer between two rounds, whatever its poll or its pace. The watch before an
// operator's word rests on this. Each second of age adds 0.35 ms to a half-width.
inline constexpr Duration kLongestSilence = 2500ms;
// Nor longer than this after a round that had no reply, if those before it had.
inline constexpr Duration kLongestFirstRetry = 400ms;
// The longest gap after a round without time, for a host with a span, or else its period. A count
// of the hosts' votes rests on this.
inline constexpr Duration kLongestRetry = 600ms;

}  // namespace sc
