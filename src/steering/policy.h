#pragma once

// The policy: which allowed frame is best? Nothing here is trusted; see rule.h.

#include <vector>

#include "steering/rule.h"

namespace sc {

struct Aims {
  std::vector<SiteId> sites;  // those that should have a row
  // Some rows only stand in for a lost site, so all keep their width and leave it its room.
  bool standing_in = false;
  Duration hold{};
  // How much narrowing one frame may give up to lean toward the wall clocks.
  Duration lean{};
};

// Pins as many of the reporting sites as can be related to each other, the widest one as narrowly
// as overlap and history allow. It has no choices if no pin would let a host read.
Plan plan_frame(const History& history, const Evidence& evidence, const Aims& aims);

}  // namespace sc
