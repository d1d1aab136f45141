#pragma once

// Holds each read that the leeway binds to the scenario's limit, and tells a refusal from a width.

#include <map>
#include <string>
#include <vector>

#include "judge/hosts.h"
#include "sim/leeway.h"

namespace sc::lab {

class WidthCheck {
 public:
  // All must outlive it.
  WidthCheck(const Scenario& scenario, const std::vector<Node>& nodes, const Leeway& leeway)
      : scenario_(&scenario), nodes_(&nodes), leeway_(&leeway) {}

  // What is to be taken off the half-width of a read that is bound, and within the limit.
  std::optional<Duration> admit(const Read& read);
  // By how much the nearest site that serves is further from the host than it was at first.
  Duration detour(NodeId host) const;
  std::vector<std::string> failures() const;
  uint64_t bound() const { return bound_; }
  uint64_t excused() const { return excused_; }  // of those, past the limit but for an exception

 private:
  const Scenario* scenario_;
  const std::vector<Node>* nodes_;
  const Leeway* leeway_;
  std::map<std::string, Violations> violations_;  // by kind
  uint64_t bound_ = 0;
  uint64_t excused_ = 0;
};

}  // namespace sc::lab
