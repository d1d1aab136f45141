#pragma once

// The half-widths that the distances between sites call for.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/time/floor.h"
#include "protocol/cluster/roster.h"
#include "protocol/cluster/status.h"

namespace sc {

struct SitePair {
  std::string site_a;
  std::string site_b;
  Duration round_trip{};
  Duration floor{};
  Duration skew{};       // from `site_a`, as in ServerStatus
  Duration lateness{};   // of the link that binds the pins, since `round_trip` is of the best
  bool guessed = false;  // the round trip is, from coordinates
  // What floors leave of the round trip by the best chain of sites, which servers use too.
  Duration by_chain = kLargestDuration;

  bool floor_is_beaten() const { return beats_floor(round_trip, floor, kNoFloorTolerance); }
  // Two sites share what the floors leave unknown, so one of them is at least this wide.
  Duration least_half_width() const {
    return std::max(std::min(round_trip - 2 * floor, by_chain), 0ns) / 4;
  }
};

struct Geography {
  std::vector<SitePair> pairs;
  std::map<std::string, LocalTrip> local_trips;  // by site

  // That of a quiet local network, if it isn't known.
  LocalTrip local_trip(const std::string& site) const;
  const SitePair* between(const std::string& a, const std::string& b) const;  // or null
};

// On a usual route between two cities, a packet takes so many times as long as light. Glass
// accounts for 1.5, and bends for the rest. Routes run from about 1.7 to 3.5.
inline constexpr double kUsualDelayPerFloor = 2.3;

// Gives each the floor and the chain that `roster` allows. The most limiting comes first.
std::vector<SitePair> ranked(std::vector<SitePair> pairs, const Roster& roster);

// `known`, and a guess for each other pair of sites with coordinates, all ranked.
std::vector<SitePair> expected_pairs(const Roster& roster, std::vector<SitePair> known);

// The geography of each site in a region's scope, or with no `region` in the cluster's, as the
// steerer would share it. A pair that isn't known adds nothing. A site that gives no time has that
// of the site which its hosts ask, and the way there; it is left out if no way is known.
std::map<std::string, Duration> shares_of_distance(const Roster& roster, const Geography& geography,
                                                   const Region* region = nullptr);

// Those of a region, or of the cluster, that give time, in order of name.
std::vector<std::string> serving_sites(const Roster& roster, const Region* region = nullptr);

}  // namespace sc
