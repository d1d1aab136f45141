#include "judge/health.h"

#include <algorithm>

#include "judge/reach.h"

namespace sc::lab {

std::vector<Health> health_of_hosts(const Situation& situation, const Scenario& scenario) {
  std::vector<Reach::Server> members;
  std::vector<int> in_site(scenario.sites.size());
  std::vector<int> running(scenario.sites.size());
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    if (!node.member) continue;
    members.push_back({id, node.site, node.running()});
    ++in_site[node.site];
    running[node.site] += node.running() ? 1 : 0;
  }
  // The lab's operator declares a site of one server unmasked, unless the scenario has it only
  // vote.
  std::vector<Reach::Site> sites = sites_in(scenario, situation.regions);
  for (SiteIndex site = 0; site < sites.size(); ++site) {
    if (in_site[site] == 1 && !scenario.sites[site].only_votes) sites[site].needed = 1;
  }
  const Reach reach(std::move(members), std::move(sites),
                    [&](NodeId a, NodeId b) { return exchanges(situation, a, b); });

  std::vector<Health> hosts(situation.nodes.size());
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    if (!node.host || node.targeted) continue;
    Health& host = hosts[id];
    host.site_stopped = gives_time(scenario, node.site) && running[node.site] == 0;
    for (const Scope scope : scopes_read(scenario)) {
      // Beside a majority of the cluster it is bound even if the outsider might be out of reach.
      host.by_cluster[scope] = reach.binds(id, node.site, scope, Scope::cluster);
      host.bound[scope] = host.by_cluster[scope] || reach.binds(id, node.site, scope, scope);
    }
  }
  return hosts;
}

}  // namespace sc::lab
