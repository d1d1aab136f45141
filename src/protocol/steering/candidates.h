#pragma once

// The first part of the policy: which reports are worth a pin in one timeline. Leaving one out is
// always safe. The aim is that a lying clock costs no width but its own.

#include <vector>

#include "protocol/steering/limits.h"

namespace sc {

// A row's limit may lie this far inside its pin from jitter alone.
inline constexpr Duration kOrdinaryStrain = 100us;
// A link keeps its best messages until newer ones are better. Jitter seldom explains so much drift.
inline constexpr Duration kStaleLink = 1ms;

// Whether `from` reports a link to `to` that has drifted by less than that.
bool has_fresh_link(const Report& from, const Report& to, const Rates& rates);

struct Candidate {
  size_t index = 0;  // into the evidence
  const Report* report = nullptr;
  const Row* row = nullptr;  // on its oscillator, or null
  Limit limit;
};

// From among `reports`. Messages relate each of them to every other.
std::vector<Candidate> candidates(const Frame& last, const Timeline& line, const Evidence& evidence,
                                  const std::vector<size_t>& reports);

}  // namespace sc
