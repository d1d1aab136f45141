#pragma once

// Which sites' own networks the relay imposes.

#include <algorithm>

#include "scenario/targets.h"

namespace sc::lab {

// A pass through the relay takes tens of microseconds, so it can't stand in for anything quicker.
// There, packets go from socket to socket, and loopback is the site's network.
inline constexpr Duration kQuickestRelayedLan = 100us;

inline bool has_relayed_lan(const Site& site) {
  return site.lan.delay + site.lan.jitter >= kQuickestRelayedLan || site.lan.duplicate > 0;
}

// Whether the fault may have to act on packets within the site, in a way that only the relay can.
inline bool needs_relayed_lan(const Fault& fault, SiteIndex site, const Scenario& scenario) {
  if (!may_hit_site(fault.target, site, scenario)) return false;
  if (fault.action == Action::lag || fault.action == Action::cap) return true;
  if (fault.peers) return may_hit_site(*fault.peers, site, scenario);
  return is_partial(fault.action) && fault.target.kind != Target::Kind::site &&
         fault.target.kind != Target::Kind::steerer_site;
}

inline bool relays_a_lan(const Scenario& scenario) {
  return std::ranges::any_of(scenario.sites, has_relayed_lan);
}

}  // namespace sc::lab
