#pragma once

#include <vector>

#include "scenario/situation.h"

namespace sc::lab {

// A host is bound only once the rule has held of it for this long.
inline constexpr Duration kGrace = 3s;

// What the rule of judge/reach.h says of one host at one moment. Every member that runs works.
struct Health {
  PerScope<bool> bound;
  PerScope<bool> by_cluster;  // its servers in that scope reach a majority of the cluster, too
  bool site_stopped = false;  // none of its own site's servers runs
};

// By node. Nothing holds of a server.
std::vector<Health> health_of_hosts(const Situation& situation, const Scenario& scenario);

}  // namespace sc::lab
