#include "scenario/situation.h"

#include <algorithm>

namespace sc::lab {

Duration Situation::lag(NodeId from, NodeId to, Random& random) const {
  Duration sum{};
  for (const auto& [targets, delay, jitter] : lags) {
    if (std::ranges::binary_search(targets, from) || std::ranges::binary_search(targets, to))
      sum += delay + exponential(random, jitter);
  }
  return sum;
}

std::optional<Duration> Situation::cross(const Crossing& packet, Duration now) const {
  Duration sum{};
  for (const auto& obstacle : obstacles) {
    const auto delay = obstacle->cross(packet, now);
    if (!delay) return std::nullopt;
    sum += *delay;
  }
  return sum;
}

Situation calm_situation(const Scenario& scenario, const std::vector<Node>& nodes) {
  Situation situation{.sites = scenario.sites.size(), .regions = scenario.settings.regions};
  situation.nodes.reserve(nodes.size());
  for (const Node& node : nodes) {
    situation.nodes.push_back({.site = node.site,
                               .host = node.is_host(),
                               .member = node.role == Node::Role::server,
                               .up = node.role != Node::Role::spare});
  }
  situation.paths.resize(situation.sites * situation.sites);
  for (SiteIndex site = 0; site < situation.sites; ++site)
    situation.path(site, site) = scenario.sites[site].lan;
  for (const Link& link : scenario.links) {
    situation.path(link.between[0], link.between[1]) = link.paths[0];
    situation.path(link.between[1], link.between[0]) = link.paths[1];
  }
  return situation;
}

}  // namespace sc::lab
