#pragma once

// The limit on a host's half-width in one scope, from the part of the network that works.

#include <map>
#include <tuple>

#include "sim/leeway.h"

namespace sc::lab {

// Beyond what a calm network allows: a takeover or a few lost polls, and a late packet.
inline constexpr Duration kSilence = 1s;
inline constexpr Duration kLateness = 500us;

class NetworkLimit {
 public:
  // All must outlive it.
  NetworkLimit(const Scenario& scenario, const std::vector<Node>& nodes, const Leeway& leeway);

  Duration of(NodeId host, Scope scope, Ground ground);
  // By how much the nearest site that serves is further from the host than it was at first.
  Duration detour(NodeId host, Scope scope, Ground ground) const;
  Duration hop(SiteIndex from, SiteIndex to) const;

 private:
  struct Distance {
    Duration founded{};  // by the whole network
    Duration present{};  // by the steered sites and sound links
  };

  Distance distance(NodeId host, Scope scope, Ground ground) const;
  Duration derive(NodeId host, Scope scope, Ground ground) const;

  const Scenario* scenario_;
  const std::vector<Node>* nodes_;
  const Leeway* leeway_;
  Situation calm_;
  bool has_priority_;     // some site has, at some time in the run
  uint64_t version_ = 0;  // of the leeway, for which these were derived:
  std::map<std::tuple<NodeId, Scope, Ground>, Duration> limits_;
};

}  // namespace sc::lab
