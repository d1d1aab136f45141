#pragma once

// Keeps every node's sockets under its SocketRule, over changes and restarts.

#include <set>
#include <vector>

#include "run/fleet.h"
#include "run/socket_rule.h"

namespace sc::lab {

// It touches no process unless the scenario has a fault inside a site.
class Firewall {
 public:
  // All three must outlive it.
  Firewall(const Testbed& testbed, const Fleet& fleet, Crew& crew);

  void set(const Situation& situation);
  void on_start(NodeId node);
  // Does what can be done now. Call it again soon unless `settled`, and now and then anyway,
  // because a server may open more sockets.
  Result<> enforce();
  bool settled() const { return waiting_.empty(); }  // false until a new process has its sockets

 private:
  struct Applied {
    ino_t socket = 0;
    SocketRule rule;
  };

  Result<> enforce_in(pid_t process);

  const Testbed& testbed_;
  const Fleet& fleet_;
  Crew& crew_;
  std::vector<SocketRule> rules_;
  std::vector<std::vector<Applied>> applied_;  // for each node, as last seen
  std::set<NodeId> waiting_;
  Duration next_round_of_servers_{};
};

}  // namespace sc::lab
