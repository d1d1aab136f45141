#pragma once

#include <vector>

#include "scenario/situation.h"

namespace sc::lab {

// A host stays unhealthy for this long after its affliction ends.
inline constexpr Duration kGrace = 3s;

// Whether a packet can go straight from one node to the other.
bool passes(const Situation& situation, NodeId from, NodeId to);
// The most of `servers` that all have routes to each other, perhaps through others of them.
std::vector<NodeId> largest_connected(const Situation& situation,
                                      const std::vector<NodeId>& servers);

// For each host: whether a fault targets it, stops every server of its site, or leaves it without
// a two-way route to a majority of the members that is running. False for servers.
std::vector<bool> afflicted_hosts(const Situation& situation, const Scenario& scenario);

}  // namespace sc::lab
