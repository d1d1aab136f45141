#pragma once

// A running host is bound in each scope for which it reaches two working servers, and those reach a
// majority of that scope's voters. This says who reaches whom, for every judge of widths.

#include <functional>
#include <map>
#include <vector>

#include "protocol/cluster/voter_list.h"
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
    PerScope<bool> unsure;  // it has restarted, and has not been steered in that scope since
  };
  struct Site {
    int needed = 2;  // of its servers, to be believed
    ScopeId region = 0;
  };
  using Exchanges = std::function<bool(NodeId, NodeId)>;
  // Each member's scopes, by one roster.
  using Layout = std::map<NodeId, PerScope<ScopeId>>;

  // `earlier`: those whose voters may have yet to hand over.
  Reach(std::vector<Server> members, std::vector<Site> sites, Exchanges exchanges,
        std::vector<Layout> earlier = {});

  static PerScope<ScopeId> scopes_of(SiteIndex site, const std::vector<Site>& sites) {
    return {{kClusterScope, sites[site].region, site + 1}};
  }

  // Whether enough of the site's servers reach a majority of the voters of their own scope of the
  // kind `voters`.
  bool steered(SiteIndex site, Scope voters) const;
  bool steered(const Server& server, Scope voters) const;
  // The same, of those that `host` reaches.
  bool serves(SiteIndex site, NodeId host, Scope voters) const;
  // The sites that serve a host of `home`, and lie in its scope of this kind.
  std::vector<SiteIndex> sources(NodeId host, SiteIndex home, Scope scope, Scope voters) const;
  bool binds(NodeId host, SiteIndex home, Scope scope, Scope voters) const;
  bool share(SiteIndex a, SiteIndex b, Scope scope) const;
  // Whether time can pass between the sites: enough servers of each reach the other.
  bool linked(SiteIndex a, SiteIndex b) const { return linked_[a * sites_.size() + b]; }
  // Whether both can be narrow at once: enough servers of each reach enough of the other.
  bool meshed(SiteIndex a, SiteIndex b) const { return meshed_[a * sites_.size() + b]; }

 private:
  struct Group {
    std::vector<size_t> servers;  // that can pass the time to each other; into `members_`
    std::vector<bool> reaches;    // and whose votes those can get
  };

  bool talk(size_t a, size_t b) const;
  std::vector<bool> links(bool to_enough) const;
  Group group_of(size_t first) const;
  bool has_majority(const Group& group, SiteIndex site, Scope scope) const;
  // The votes of one list that a group can get.
  struct Turnout {
    VoterList list;  // any server from outside stands for its outsider
    std::vector<ServerId> reached;
    std::vector<ServerId> sure;
  };
  Turnout turnout(const Group& group, const Layout& layout, SiteIndex site, Scope scope) const;

  std::vector<Server> members_;
  std::vector<Site> sites_;
  Exchanges exchanges_;
  std::vector<Layout> earlier_;
  Layout layout_;
  std::vector<bool> linked_, meshed_;
  std::vector<PerScope<std::vector<NodeId>>> steered_;  // by site, and by the kind of voters
};

// Each site, with the region that `regions` gives it.
std::vector<Reach::Site> sites_in(const Scenario& scenario, const std::vector<Region>& regions);

}  // namespace sc::lab
