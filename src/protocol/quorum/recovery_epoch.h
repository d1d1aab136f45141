#pragma once

// The epoch in which a history is resumed. Servers that it doesn't hear, or an earlier start from
// the same disks, may have used any epoch above those that the disks know.

#include "common/base/random.h"
#include "protocol/cluster/roster.h"

namespace sc::quorum {

// Always higher than `above`. While the wall clock is plausible, it is about that time in
// microseconds, and so above those of earlier starts too. Otherwise it is drawn from a wide range.
Epoch recovery_epoch(Epoch above, Duration wall, Random& random);

}  // namespace sc::quorum
