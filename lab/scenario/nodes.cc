#include "scenario/nodes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sc::lab {
namespace {

void add_nodes(std::vector<Node>& nodes, Node::Role role, SiteIndex site, uint64_t count) {
  nodes.resize(nodes.size() + count, Node{.role = role, .site = site});
}

void draw_clocks(const Scenario& scenario, std::vector<Node>& nodes) {
  Random random = random_for(scenario.seed, "clocks");
  const Clocks& clocks = scenario.clocks;
  for (Node& node : nodes) {
    const double share = 2 * random.fraction() - 1;
    node.drift_ppm = clocks.pattern == DriftPattern::uniform
                         ? share * clocks.drift_ppm
                         : std::copysign(clocks.drift_ppm, share);
    node.wall_error = scaled(clocks.wall_error, 2 * random.fraction() - 1);
  }
}

void draw_load(const Scenario& scenario, std::span<Node> hosts) {
  std::vector<double> weights(hosts.size());
  for (size_t rank = 0; rank < weights.size(); ++rank)
    weights[rank] = std::pow(static_cast<double>(rank + 1), -scenario.load.zipf);
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  Random random = random_for(scenario.seed, "load");
  draw_to_front(random, weights, weights.size());
  for (size_t i = 0; i < hosts.size(); ++i)
    hosts[i].stamps_per_s = scenario.load.stamps_per_s * weights[i] / total;
}

}  // namespace

std::vector<Node> draw_nodes(const Scenario& scenario) {
  std::vector<Node> nodes;
  for (SiteIndex site = 0; site < scenario.sites.size(); ++site)
    add_nodes(nodes, Node::Role::server, site, scenario.sites[site].servers);
  for (const Fault& fault : scenario.faults) {
    if (fault.action == Action::add_server)
      add_nodes(nodes, Node::Role::spare, fault.site, most_at_once(fault, scenario.duration));
  }
  const size_t servers = nodes.size();
  for (SiteIndex site = 0; site < scenario.sites.size(); ++site)
    add_nodes(nodes, Node::Role::host, site, scenario.sites[site].hosts);
  for (size_t i = 0; i < nodes.size(); ++i)
    nodes[i].name = i < servers ? fmt::format("s{}", i + 1) : fmt::format("h{}", i - servers + 1);
  draw_clocks(scenario, nodes);
  draw_load(scenario, std::span(nodes).subspan(servers));
  return nodes;
}

Random random_for(uint64_t seed, std::string_view purpose) {
  return Random(Random(seed)() ^ id_of(purpose));
}

Duration exponential(Random& random, Duration mean) {
  return mean == 0ns ? mean : scaled(mean, -std::log(1 - random.fraction()));
}

}  // namespace sc::lab
