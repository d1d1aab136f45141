#pragma once

#include "common/time/units.h"

namespace sc {

// No agent waits longer between two rounds, whatever its poll or its pace. The watch before an
// operator's word rests on this. Each second of age adds 0.35 ms to a half-width.
inline constexpr Duration kLongestSilence = 2500ms;
// Nor longer than this after a round that had no reply, if those before it had.
inline constexpr Duration kLongestFirstRetry = 400ms;

}  // namespace sc
