#pragma once

// Holds each read that the leeway binds to its limits, tells a refusal from a width, and tells a
// known defect from any other.

#include <map>
#include <string>
#include <vector>

#include "judge/hosts.h"
#include "sim/leeway.h"
#include "sim/network_limit.h"

namespace sc::lab {

class WidthCheck {
 public:
  // All must outlive it.
  WidthCheck(const Scenario& scenario, const std::vector<Node>& nodes, const Leeway& leeway)
      : scenario_(&scenario), nodes_(&nodes), leeway_(&leeway), network_(scenario, nodes, leeway) {}

  // Each span that a server gives. Those of the warm-up count as given at its end.
  // What is to be taken off the half-width of a read that is bound, and within the limit.
  std::optional<Duration> admit(const Read& read);
  // By how much the nearest site that serves is further from the host than it was at first.
  Duration detour(NodeId host) const {
    return network_.detour(host, Scope::cluster, Ground::untouched);
  }
  // The widest that the host may be in the cluster's scope. A day, if it is not bound.
  Duration allows(NodeId host) const {
    return outer_limit() + leeway_->of(host, Scope::cluster).value_or(24h);
  }
  std::vector<std::string> failures() const;
  const std::map<KnownWidth, Violations>& known() const { return known_; }
  uint64_t bound() const { return bound_; }
  uint64_t excused() const { return excused_; }  // of those, past the limit but for an exception
  // Of those, after most servers had merely restarted.
  uint64_t excused_by_restarts() const { return excused_by_restarts_; }

 private:
  struct Bound {
    Duration limit{};
    Duration extra{};  // that exception 2 allows
  };

  Duration outer_limit() const;
  std::optional<Bound> bound_on(const Read& read, Ground ground);
  bool keeps(const Read& read, const Bound& bound) const;
  std::optional<KnownWidth> defect_behind(const Read& read, Ground ground, const Bound& bound);
  void blame(const Read& read, const Bound& bound, std::optional<KnownWidth> defect);

  const Scenario* scenario_;
  const std::vector<Node>* nodes_;
  const Leeway* leeway_;
  NetworkLimit network_;
  std::map<std::string, Violations> violations_;  // by kind
  std::map<KnownWidth, Violations> known_;
  uint64_t bound_ = 0;
  uint64_t excused_ = 0;
  uint64_t excused_by_restarts_ = 0;
};

}  // namespace sc::lab
