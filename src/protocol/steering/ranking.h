#pragma once

// The second part of the policy: which anchors are fitted first. Hosts take second-best edges, so
// only a site's better anchors need be narrow. Each of the others pays the whole cost of its links.

#include "protocol/steering/candidate.h"
#include "protocol/steering/shape.h"

namespace sc {

struct Ranking {
  Rooms room;
  // So many share what their links need. Each later one fits itself around them.
  size_t leading = 0;
  size_t quick = 0;  // the verdicts of the rest say that they pay for their own links
};

// Sorts `group`, which must not be empty, into the order of fitting.
Ranking rank(Group& group, const Evidence& evidence);

}  // namespace sc
