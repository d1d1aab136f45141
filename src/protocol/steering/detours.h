#pragma once

// Chains of messages from one anchor of a site or a region to another, through a site outside it.
//
// The scope's steerer doesn't probe the servers there. It has no need to: two anchors that each
// have a link to the same oscillator are related through it. Any one server of a site may lie, so a
// bound is that of the second-best chain through one site, as in Evidence.

#include <optional>
#include <span>

#include "common/time/link.h"
#include "protocol/cluster/roster.h"

namespace sc {

// An anchor's link to a server outside the scope.
struct Detour {
  SiteId site = 0;
  ServerId server = 0;
  bool believed = false;  // its site is unmasked, by the anchor's roster
  Link link;
  Duration floor{};  // as in Report::floors

  void fields(auto& visit) { visit(site, server, believed, link, floor); }
  bool valid() const { return floor >= 0ns && floor <= 1min; }
};

// An anchor reports no more than its nearest.
inline constexpr size_t kMostDetours = 24;

// One end of a chain: an instant of an anchor, and its links.
struct DetourEnd {
  LocalTime at;
  std::span<const Detour> detours;
};

// A lower bound on the real time from one end to the other, if both are sound. Nothing unless both
// have links to as many servers of one site as a source takes.
std::optional<Duration> least_gap_by_detour(const DetourEnd& from, const DetourEnd& to,
                                            const Rates& rates);

}  // namespace sc
