#pragma once

// Which sites' own networks the relay imposes.

#include <algorithm>

#include "scenario/scenario.h"

namespace sc::lab {

// A pass through the relay takes tens of microseconds, so it can't stand in for anything quicker.
// There, packets go from socket to socket, and loopback is the site's network.
inline constexpr Duration kQuickestRelayedLan = 100us;

inline bool has_relayed_lan(const Site& site) {
  return site.lan.delay + site.lan.jitter >= kQuickestRelayedLan || site.lan.duplicate > 0;
}

inline bool relays_a_lan(const Scenario& scenario) {
  return std::ranges::any_of(scenario.sites, has_relayed_lan);
}

}  // namespace sc::lab
