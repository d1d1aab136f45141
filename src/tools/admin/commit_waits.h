#pragma once

// Each site's median commit wait, as it is and after the changes of settings that move it.
// See journal/estimating-commit-waits.md.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/admin/geography.h"

namespace sc {

// By site. One is absent if the site has no such scope, or a round trip in it isn't known.
using SiteWaits = std::map<std::string, PerScope<std::optional<Duration>>>;

// While nothing fails, and for hosts that are as near to their servers as those are to each other.
// It goes by the floors of `geography`.
SiteWaits estimate_waits(const Roster& roster, const Geography& geography);

struct Placement {
  // The coordinates that it adds. Where they are `guessed`, they only name the sites.
  std::vector<Place> places;
  bool guessed = false;
  // The site or region that becomes `anchor_sites`. With no name, none is favoured any more.
  std::optional<Region> favoured;
  SiteWaits waits;
};

// The roster's own comes first, and then each other choice of `anchor_sites`. All come again with
// `places`, or if there are none, with the floors of usual routes for sites that lack coordinates.
std::vector<Placement> placements(const Roster& roster, const Geography& geography,
                                  const std::vector<Place>& places = {});

}  // namespace sc
