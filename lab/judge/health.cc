#include "judge/health.h"

#include <algorithm>

namespace sc::lab {
namespace {

// Which of `servers` a packet from the one at `start` can reach, or with `backward` come from.
std::vector<bool> reached(const Situation& situation, const std::vector<NodeId>& servers,
                          size_t start, bool backward) {
  std::vector<bool> seen(servers.size());
  seen[start] = true;
  for (std::vector<NodeId> frontier{servers[start]}; !frontier.empty();) {
    const NodeId via = frontier.back();
    frontier.pop_back();
    for (size_t i = 0; i < servers.size(); ++i) {
      if (seen[i]) continue;
      seen[i] = backward ? passes(situation, servers[i], via) : passes(situation, via, servers[i]);
      if (seen[i]) frontier.push_back(servers[i]);
    }
  }
  return seen;
}

}  // namespace

bool passes(const Situation& situation, NodeId from, NodeId to) {
  return !situation.blocked(from, to) &&
         situation.path(situation.nodes[from].site, situation.nodes[to].site).loss < 1;
}

std::vector<NodeId> largest_connected(const Situation& situation,
                                      const std::vector<NodeId>& servers) {
  std::vector<bool> placed(servers.size());
  std::vector<NodeId> largest;
  for (size_t start = 0; start < servers.size(); ++start) {
    if (placed[start]) continue;
    const auto there = reached(situation, servers, start, false);
    const auto back = reached(situation, servers, start, true);
    std::vector<NodeId> group;
    for (size_t i = 0; i < servers.size(); ++i) {
      if (!there[i] || !back[i]) continue;
      placed[i] = true;
      group.push_back(servers[i]);
    }
    if (group.size() > largest.size()) largest = std::move(group);
  }
  return largest;
}

std::vector<bool> afflicted_hosts(const Situation& situation, const Scenario& scenario) {
  std::vector<NodeId> running;
  std::vector<bool> site_stopped;
  site_stopped.reserve(scenario.sites.size());
  for (const Site& site : scenario.sites) site_stopped.push_back(site.servers > 0);
  size_t members = 0;
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    if (!node.member) continue;
    ++members;
    if (!node.running()) continue;
    running.push_back(id);
    site_stopped[node.site] = false;
  }
  std::vector<NodeId> majority = largest_connected(situation, running);
  if (2 * majority.size() <= members) majority.clear();

  // Hosts that no fault targets fare alike within a site.
  std::vector<std::optional<bool>> cut_off(scenario.sites.size());
  std::vector<bool> afflicted(situation.nodes.size());
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    if (!node.host) continue;
    std::optional<bool>& known = cut_off[node.site];
    if (!node.targeted && !known) {
      known = std::ranges::none_of(majority, [&](NodeId s) { return passes(situation, id, s); }) ||
              std::ranges::none_of(majority, [&](NodeId s) { return passes(situation, s, id); });
    }
    afflicted[id] = node.targeted || site_stopped[node.site] || known.value_or(true);
  }
  return afflicted;
}

}  // namespace sc::lab
