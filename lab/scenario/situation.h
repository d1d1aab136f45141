#pragma once

// What the faults in force do to nodes and the network. A value: a runner may copy it.

#include <algorithm>
#include <memory>
#include <vector>

#include "scenario/obstacle.h"

namespace sc::lab {

struct NodeSituation {
  SiteIndex site = 0;
  bool host = false;
  bool member = false;    // or asked to be one
  bool up = true;         // its process exists
  bool powered = true;    // false until a reboot ends: nothing on the machine can read
  bool frozen = false;    // paused or suspended
  bool targeted = false;  // by a fault that does more than take routes away
  bool bent = false;      // a counter of its own misbehaves, so its width may jump
  bool wild = false;      // both do, so that it can't notice
  Duration wall_step{};   // how far the faults in force step its wall clock forward, or will
  // One bit for each `isolate` in force.
  uint64_t isolated = 0;
  uint64_t deaf = 0;
  uint64_t mute = 0;

  bool running() const { return up && !frozen; }
};

// One `lag` in force.
struct Lag {
  std::vector<NodeId> targets;  // in rising order
  Duration delay{};
  Duration jitter{};

  bool operator==(const Lag&) const = default;
};

struct Situation {
  size_t sites = 0;
  std::vector<NodeSituation> nodes;
  std::vector<Path> paths;  // by pairs of sites; a cut loses everything
  std::vector<Lag> lags;
  std::vector<std::shared_ptr<Obstacle>> obstacles;  // copies draw on the same caps
  std::vector<Region> regions;                       // as the operator last asked for them
  // The bits of each `isolate` that lets pass what goes between two servers, or any other packet.
  uint64_t spares_servers = 0;
  uint64_t spares_hosts = 0;

  const Path& path(SiteIndex from, SiteIndex to) const { return paths[from * sites + to]; }
  Path& path(SiteIndex from, SiteIndex to) { return paths[from * sites + to]; }
  // Whether an `isolate` or a `sever` drops this packet. The nodes that one fault isolates still
  // reach each other.
  bool blocked(NodeId from, NodeId to) const {
    const NodeSituation& a = nodes[from];
    const NodeSituation& b = nodes[to];
    const uint64_t spared = a.host || b.host ? spares_hosts : spares_servers;
    return (((a.mute & ~b.isolated) | (b.deaf & ~a.isolated)) & ~spared) != 0 ||
           std::ranges::any_of(obstacles, [&](const auto& one) { return one->severs(from, to); });
  }
  // Whether some packets get straight from one node to the other, if only small ones of some flows.
  bool passes(NodeId from, NodeId to) const {
    return !blocked(from, to) && path(nodes[from].site, nodes[to].site).loss < 1;
  }
  // What the obstacles add to a packet's delay; nothing if one drops it.
  std::optional<Duration> cross(const Crossing& packet, Duration now) const;
  // Draws what the lags add to one packet.
  Duration lag(NodeId from, NodeId to, Random& random) const;
};

Situation calm_situation(const Scenario& scenario, const std::vector<Node>& nodes);

}  // namespace sc::lab
