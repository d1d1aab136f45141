#pragma once

// The second part of the policy: which anchors are fitted first. Hosts take second-best edges, so
// only a site's better anchors need be narrow. Each of the others pays the whole cost of its links.

#include <vector>

#include "protocol/steering/candidates.h"
#include "protocol/steering/shape.h"

namespace sc {

struct Ranking {
  Rooms room;
  size_t leading =
      0;             // so many share what their links need. Each later one fits itself around them
  size_t quick = 0;  // the rest are markedly slower than others of their site, or their site is
};

// Sorts `group`, which must not be empty, into the order of fitting.
Ranking rank(std::vector<Candidate>& group, const Evidence& evidence);

}  // namespace sc
