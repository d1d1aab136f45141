#pragma once

// A running host is bound in each scope for which it reaches two working servers, and those reach a
// majority of that scope's voters. This says who reaches whom, for every judge of widths.

#include <functional>
#include <vector>

#include "scenario/situation.h"

namespace sc::lab {

// Whether packets can go straight from each node to the other.
bool exchanges(const Situation& situation, NodeId a, NodeId b);

class Reach {
 public:
  struct Server {
    NodeId id = 0;
    SiteIndex site = 0;
    bool works = false;
  };
  struct Site {
    int needed = 2;  // of its servers, to be believed
    ScopeId region = 0;
  };
  using Exchanges = std::function<bool(NodeId, NodeId)>;

  Reach(std::vector<Server> members, std::vector<Site> sites, Exchanges exchanges);

  // Whether enough of the site's servers reach a majority of the cluster, whose steerer can pin
  // every scope, or else of the voters of their own scope of the kind `voters`.
  bool steered(SiteIndex site, Scope voters) const;
  // The same, of those that `host` reaches.
  bool serves(SiteIndex site, NodeId host, Scope voters) const;
  // The sites that serve a host of `home`, and lie in its scope of this kind.
  std::vector<SiteIndex> sources(NodeId host, SiteIndex home, Scope scope, Scope voters) const;
  bool binds(NodeId host, SiteIndex home, Scope scope, Scope voters) const;
  bool share(SiteIndex a, SiteIndex b, Scope scope) const;
  // Whether time can pass between the sites: enough servers of each reach the other.
  bool linked(SiteIndex a, SiteIndex b) const { return linked_[a * sites_.size() + b]; }

 private:
  struct Group {
    std::vector<size_t> servers;  // that can pass the time to each other; into `members_`
    std::vector<bool> reaches;    // and whose votes those can get
  };

  bool talk(size_t a, size_t b) const;
  void link_sites();
  Group group_of(size_t first) const;
  bool has_majority(const Group& group, SiteIndex site, Scope scope) const;

  std::vector<Server> members_;
  std::vector<Site> sites_;
  Exchanges exchanges_;
  std::vector<bool> linked_;
  std::vector<PerScope<std::vector<NodeId>>> steered_;  // by site, and by the kind of voters
};

// Each site, with the region that `regions` gives it.
std::vector<Reach::Site> sites_in(const Scenario& scenario, const std::vector<Region>& regions);

}  // namespace sc::lab
