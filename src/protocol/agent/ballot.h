#pragma once

// Outvotes a wrong server among those that answered in one round.

#include <span>

#include "protocol/agent/samples.h"

namespace sc {

// Whether both have a time, and the two contradict each other.
bool apart(const std::optional<Estimate>& a, const std::optional<Estimate>& b, const Rates& rates);
// In each scope that two of this round's answers have.
News second_best(std::span<Source> sources, const Rates& rates);
// Whether this source's answer agrees with another's, and with the `second` best of all.
bool seconded(const Source& source, std::span<Source> sources, const News& second,
              const Rates& rates);

}  // namespace sc
