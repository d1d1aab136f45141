#pragma once

// Whose fault it is that some anchors no longer hear each other.
//
// Two anchors that no fresh messages relate can't both stay narrow, and while both are pinned they
// widen all the others too. So as few as possible give way.

#include <map>
#include <optional>
#include <vector>

#include "protocol/cluster/fitness.h"
#include "protocol/steering/detours.h"

namespace sc {

// What an anchor that answers the steerer last said of its polls.
struct Hearing {
  ServerId server = 0;
  SiteId site = 0;
  std::optional<std::vector<ServerId>> unheard;  // as in ProbeReply
  double requests_per_s = 0;
  bool was_blamed = false;
  bool blamed_by_cluster = false;  // for the steerer of a narrower scope
  std::vector<Detour> detours;     // those whose servers still answer it
};

// Those that are `cut_off`, or `half_connected` if chains of messages make up for their lost links.
std::map<ServerId, Fitness> blame_cuts(const std::vector<Hearing>& anchors, const Roster& roster);

// A steerer's messages take one relay at most. This is the anchor that would reach the most anchors
// so, if that is more than the steerer does, and otherwise 0. `beyond` are those that don't answer
// it, and so are not among `anchors`.
ServerId reaches_further(const std::vector<Hearing>& anchors, const std::vector<ServerId>& beyond,
                         const Member& steerer);

}  // namespace sc
