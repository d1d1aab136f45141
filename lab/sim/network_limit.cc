#include "sim/network_limit.h"

#include <algorithm>

#include "sim/calm.h"

namespace sc::lab {
namespace {

constexpr Duration kPromisedWidth = 5ms;

ptrdiff_t lost_links(const std::vector<SiteIndex>& sites, const Linked& linked) {
  ptrdiff_t lost = 0;
  for (const SiteIndex a : sites)
    lost += std::ranges::count_if(sites, [&](SiteIndex b) { return a < b && !linked(a, b); });
  return lost;
}

}  // namespace

NetworkLimit::NetworkLimit(const Scenario& scenario, const std::vector<Node>& nodes,
                           const Leeway& leeway)
    : scenario_(&scenario),
      nodes_(&nodes),
      leeway_(&leeway),
      calm_(calm_situation(scenario, {})),
      has_priority_(!scenario.settings.anchor_sites.empty() ||
                    std::ranges::any_of(scenario.faults, [](const Fault& fault) {
                      return !fault.anchor_sites.empty();
                    })) {}

Duration NetworkLimit::of(NodeId host, Scope scope, Ground ground) {
  if (std::exchange(version_, leeway_->version()) != version_) limits_.clear();
  const auto [known, is_new] = limits_.try_emplace({host, scope, ground});
  if (is_new) known->second = derive(host, scope, ground);
  return known->second;
}

NetworkLimit::Distance NetworkLimit::distance(NodeId host, Scope scope, Ground ground) const {
  const SiteIndex home = (*nodes_)[host].site;
  const Reach& reach = leeway_->reach(ground);
  std::vector<SiteIndex> founded;
  for (SiteIndex site = 0; site < scenario_->sites.size(); ++site) {
    if (gives_time(*scenario_, site) && reach.share(home, site, scope)) founded.push_back(site);
  }
  const auto shared = [&](const std::vector<SiteIndex>& sites, const Linked& linked) {
    return std::max(geography(diameter(*scenario_, calm_, sites, linked), has_priority_),
                    worst_ring(*scenario_, calm_, sites, linked) / 2);
  };
  const auto linked = [&](SiteIndex a, SiteIndex b) { return reach.meshed(a, b); };
  const std::vector<SiteIndex> steered = leeway_->steered(home, scope, ground);
  Duration present = shared(steered, linked);
  const bool served_at_home = has(leeway_->sources(host, scope, ground), home);
  const auto lost = [&](SiteIndex other) { return other != home && !linked(home, other); };
  const ptrdiff_t lost_at_home = std::ranges::count_if(steered, lost);
  if (lost_links(steered, linked) > 1) {
    // A site that has lost several links pays for its detours alone. The others get no more than
    // they would if it were down.
    if (lost_at_home > 1 || !served_at_home) present *= 2;
    for (const SiteIndex faulty : steered) {
      std::vector<SiteIndex> rest = steered;
      std::erase(rest, faulty);
      if (served_at_home && faulty != home && lost_links(rest, linked) == 0)
        present = std::min(present, shared(rest, linked));
    }
  }
  return {shared(founded, {}), present};
}

Duration NetworkLimit::derive(NodeId host, Scope scope, Ground ground) const {
  const SiteIndex home = (*nodes_)[host].site;
  const auto [founded, present] = distance(host, scope, ground);
  const Settings& settings = scenario_->settings;
  const double drift = drift_bound_ppm(settings.oscillator_ppm, settings.slew_ppm) / 1e6;
  // A site that is meshed with no other may have to give way. Its hosts then ask the nearest.
  std::vector<SiteIndex> others = leeway_->steered(home, scope, ground);
  std::erase(others, home);
  const auto meshed = [&](SiteIndex other) { return leeway_->reach(ground).meshed(home, other); };
  Duration further = detour(host, scope, ground);
  if (has(leeway_->sources(host, scope, ground), home) && !others.empty() &&
      std::ranges::none_of(others, meshed))
    further = std::ranges::min(mapped(others, [&](SiteIndex other) { return hop(home, other); }));
  const Duration limit = std::max(founded, present) + beyond_geography(*scenario_, home) + further +
                         scaled(kSilence, drift) + kLateness;
  // Nothing promises that hosts leave their own slow servers while they are narrow enough.
  return leeway_->lags(home) && !has(leeway_->sources(host, scope, ground), home)
             ? std::max(limit, kPromisedWidth)
             : limit;
}

Duration NetworkLimit::detour(NodeId host, Scope scope, Ground ground) const {
  const SiteIndex home = (*nodes_)[host].site;
  const std::vector<SiteIndex> sources = leeway_->sources(host, scope, ground);
  if (sources.empty() || has(sources, home)) return 0ns;
  Duration at_first = gives_time(*scenario_, home) ? 0ns : kLargestDuration;
  Duration now = kLargestDuration;
  for (SiteIndex other = 0; other < scenario_->sites.size(); ++other) {
    if (gives_time(*scenario_, other)) at_first = std::min(at_first, hop(home, other));
    if (has(sources, other)) now = std::min(now, hop(home, other));
  }
  return std::max(now - at_first, 0ns);
}

Duration NetworkLimit::hop(SiteIndex from, SiteIndex to) const {
  return slack(*scenario_, calm_, from, to) / 2;
}

}  // namespace sc::lab
