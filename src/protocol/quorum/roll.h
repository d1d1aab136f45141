#pragma once

#include "protocol/cluster/roster.h"

namespace sc::quorum {

// What one heartbeat says of the members that it calls neither quiet nor unheard.
struct Roll {
  Epoch epoch = 0;
  uint64_t beat = 0;      // its own
  uint64_t answered = 0;  // each has answered this earlier beat, or a later one
};

}  // namespace sc::quorum
