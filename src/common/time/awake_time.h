#pragma once

// The timeline of one process that leaves out its own stalls and pauses.
//
// Silence and listening are measured on it, since nobody was heard while the process didn't run.
// The age of a reading is not: the time that was read has gone on meanwhile, so that takes the
// counter. The two drift apart with every stall, and an instant of one means nothing on the other.

#include "common/time/units.h"

namespace sc {

struct AwakeScale {};
using AwakeTime = std::chrono::time_point<AwakeScale, Duration>;

// A timer of that timeline that is not set.
inline constexpr AwakeTime kNeverAwake{kLargestDuration};

}  // namespace sc
