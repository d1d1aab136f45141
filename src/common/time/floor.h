#pragma once

// Whether a round trip beats a floor, the least delay that each of its two ways can have.

#include "common/time/span.h"

namespace sc {

// How much less than the two floors it took, or 0 if that is within `tolerance`.
constexpr Duration short_of_floor(Duration round_trip, Duration floor, Duration tolerance) {
  const Duration short_by = 2 * floor - round_trip;
  return short_by > tolerance ? short_by : 0ns;
}

constexpr bool beats_floor(Duration round_trip, Duration floor, Duration tolerance) {
  return short_of_floor(round_trip, floor, tolerance) > 0ns;
}

// The tolerances. Between servers it is kContradictionTolerance, the least that proves anything.

// Where the floor is only left out of a comparison, or checked for an operator.
inline constexpr Duration kNoFloorTolerance = 0ns;
// Where a host's vote rests on it, or its trial weighs a beat. A read's margin covers this much.
inline constexpr Duration kReadFloorTolerance = kReadMargin;
// For choosing servers, which goes by rough round trips and bears on no edge.
constexpr Duration ranking_floor_tolerance(Duration round_trip) { return round_trip / 64; }

}  // namespace sc
