#pragma once

// The fourth promise in a site or region that steers itself: of two frames that are committed, one
// was built on reports from after the other was made. Such a steerer has no epoch, so this is what
// it means that one takes effect at a time, and that a paused one's frames are rejected.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster/status.h"
#include "scenario/nodes.h"

namespace sc::lab {

class ClaimCheck {
 public:
  explicit ClaimCheck(const std::vector<Node>& nodes) : nodes_(&nodes) {}

  void on_event(NodeId server, RunTime at, const Event& event);

  std::vector<std::string> violations() const;
  std::optional<NodeId> steerer(ScopeKey scope) const;  // of the last commit

 private:
  // From the probes of a frame to its claim.
  struct Making {
    RunTime probed{};
    RunTime claimed{};
    NodeId steerer = 0;
  };
  struct Steering {
    RunTime probed = kEndOfTime;
    std::optional<Making> pending;
  };
  struct Record {
    std::map<NodeId, Steering> steerers;
    std::vector<Making> committed;
  };

  const std::vector<Node>* nodes_;
  std::map<ScopeKey, Record> scopes_;
};

}  // namespace sc::lab
