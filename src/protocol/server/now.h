#pragma once

#include "common/time/units.h"

namespace sc {

// The node's clocks, read after the event arrived and before any of the resulting work is done.
struct Now {
  Instant instant;
  Duration wall{};            // since the Unix epoch; nothing that safety needs depends on it
  Duration wall_steps{};      // their sum so far, against the counter
  uint64_t machine = 0;       // the boot id, which a server takes as it starts; 0: unknown
  uint64_t missed_steps = 0;  // rises when steps have come together, which their sum may hide
};

}  // namespace sc
