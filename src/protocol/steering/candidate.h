#pragma once

// An anchor that may get a pin in one timeline.

#include <vector>

#include "protocol/cluster/fitness.h"
#include "protocol/steering/limits.h"

namespace sc {

// A row's limit may lie this far inside its pin from jitter alone.
inline constexpr Duration kOrdinaryStrain = 100us;
// A link keeps its best messages until newer ones are better. Jitter seldom explains so much drift.
inline constexpr Duration kStaleLink = 1ms;
// Jitter doesn't explain such a difference between two half-widths.
inline constexpr Duration kMuchWider = 250us;

struct Candidate {
  size_t index = 0;  // into the evidence
  const Report* report = nullptr;
  const Row* row = nullptr;  // on its oscillator, or null
  Limit limit;
  Fitness fitness = Fitness::sound;
};
using Group = std::vector<Candidate>;

// An upper bound, by the best chain of messages and less the floors.
inline Duration round_trip(const Evidence& evidence, const Candidate& a, const Candidate& b) {
  const auto there = room(evidence, a.index, b.index);
  const auto back = room(evidence, b.index, a.index);
  return there && back ? -(*there + *back) : kLargestDuration;
}

inline bool pinned_lately(const Row& row, const Frame& last) {
  return row.own.horizon + last.hold >= last.horizon;
}

// What hosts get of a site whose anchors have these values, of which the lowest is the best.
inline Duration second_best(std::vector<Duration> values) {
  std::ranges::sort(values);
  return values.at(values.size() > 1 ? 1 : 0);
}

}  // namespace sc
