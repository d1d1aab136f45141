#pragma once

// What imposes each site's own network: the relay, or the processes that receive.

#include <algorithm>
#include <span>

#include "run/options.h"
#include "run/workspace.h"
#include "scenario/nodes.h"
#include "scenario/targets.h"

namespace sc::lab {

// A pass through the relay takes tens of microseconds, so it can't stand in for anything quicker.
// There, packets go from socket to socket, and loopback is the site's network.
inline constexpr Duration kQuickestRelayedLan = 100us;

inline bool has_slow_lan(const Site& site) {
  return site.lan.delay + site.lan.jitter >= kQuickestRelayedLan;
}

inline bool has_relayed_lan(const Site& site, Lans lans = Lans::relay) {
  return lans == Lans::relay && (has_slow_lan(site) || site.lan.duplicate > 0);
}

// Whether the fault may have to act on packets within the site, in a way that only the relay can.
inline bool needs_relayed_lan(const Fault& fault, SiteIndex site, const Scenario& scenario) {
  if (!may_hit_site(fault.target, site, scenario)) return false;
  if (fault.action == Action::lag || fault.action == Action::cap) return true;
  if (fault.peers) return may_hit_site(*fault.peers, site, scenario);
  return is_partial(fault.action) && fault.target.kind != Target::Kind::site &&
         fault.target.kind != Target::Kind::steerer_site;
}

inline bool relays_a_lan(const Scenario& scenario, Lans lans) {
  return std::ranges::any_of(scenario.sites,
                             [lans](const Site& site) { return has_relayed_lan(site, lans); });
}

// What in the scenario only the relay can do to packets within a site.
std::optional<std::string> obstacle_to_endpoints(const Scenario& scenario);
// LD_PRELOAD has no way to spell a path with a space or a colon, so servers load lab/lan_shim by
// a link in the workspace.
FilePath lan_shim_link(const Workspace& workspace);
Result<> link_lan_shim(const Workspace& workspace);
// For the environment of the processes that have that shim.
std::string lan_delays_setting(const Scenario& scenario, std::span<const Node> nodes);

}  // namespace sc::lab
