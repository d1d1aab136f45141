#pragma once

// The epoch in which a history is resumed. Servers that it doesn't hear, or an earlier start from
// the same disks, may have used any epoch above those that the disks know.

#include <vector>

#include "common/base/random.h"
#include "protocol/cluster/roster.h"

namespace sc::quorum {

// Always higher than `above`. It is about the latest of the voters' plausible wall clocks, in
// microseconds, and so above those of earlier starts too, whoever won them. If those clocks are
// behind `above`, it is drawn from a range past that.
Epoch recovery_epoch(Epoch above, std::vector<Duration> walls, Random& random);

}  // namespace sc::quorum
