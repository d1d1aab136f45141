#pragma once

#include <span>

#include "protocol/utc/offset.h"

namespace sc {

// The best edges that a majority of all `references` allow, of which `heard` are those that have
// spoken. The result is right unless a majority is wrong.
//
// Nothing if too few were heard, or if they disagree so much that a majority must be wrong.
std::optional<UtcOffset> outvoted(std::span<const UtcOffset> heard, size_t references,
                                  const RateRange& real_per_cluster);

// Whether some offset at `at` is allowed by a majority of all `references` at once.
bool majority_agrees(std::span<const UtcOffset> heard, size_t references, ClusterTime at,
                     const RateRange& real_per_cluster);

}  // namespace sc
