#pragma once

// A `sever`, `paths`, `mtu` or `cap` in force: something between some nodes that spares other
// packets. The simulator's network and the relay of real processes both ask it.

#include <atomic>
#include <optional>
#include <vector>

#include "scenario/nodes.h"

namespace sc::lab {

// What a router sees of a packet.
struct Crossing {
  NodeId from = 0;
  NodeId to = 0;
  // Counted from the port on which servers answer hosts, so that a flow between two servers takes
  // the same path in every run of a seed.
  uint16_t from_port = 0;
  uint16_t to_port = 0;
  size_t payload = 0;  // in bytes
};

class Obstacle {
 public:
  // Both lists rise. With no `peers` it stands between the targets and all other nodes, and a cap
  // counts every packet of a target. `salt` stands for the routers' own seed of their hash.
  Obstacle(const Fault& fault, std::vector<NodeId> targets,
           std::optional<std::vector<NodeId>> peers, uint64_t salt);

  // Whether it drops every packet that way.
  bool severs(NodeId from, NodeId to) const;
  // What it adds to the packet's delay; nothing if it drops it. Any thread may call it.
  std::optional<Duration> cross(const Crossing& packet, Duration now);

 private:
  bool lies_between(NodeId from, NodeId to) const;
  uint64_t path_of(const Crossing& packet) const;
  bool within_cap(NodeId node, Direction way, Duration now);

  Hindrance hindrance_;
  Direction direction_;
  std::vector<NodeId> targets_;
  std::optional<std::vector<NodeId>> peers_;
  uint64_t salt_;
  // For each capped target, in and then out: when its whole burst is allowed again.
  std::vector<std::atomic<Duration>> refilled_at_;
};

}  // namespace sc::lab
