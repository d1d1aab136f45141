#include "tools/admin/commit_waits.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "common/base/vectors.h"
#include "common/time/delay.h"
#include "protocol/cluster/silence.h"
#include "tools/admin/view.h"

namespace sc {
namespace {

Duration drift(Duration over, uint32_t ppm) { return scaled(over, ppm / 1e6); }

bool all_known(const std::vector<std::string>& sites, const Geography& geography) {
  for (size_t a = 0; a < sites.size(); ++a) {
    for (size_t b = 0; b < a; ++b) {
      if (geography.between(sites[a], sites[b]) == nullptr) return false;
    }
  }
  return true;
}

// Applications read the time of kDelay ago, so only the way from a sync to that instant counts in
// full.
Duration poll_age(const Settings& settings, Duration poll) {
  return drift(std::max(poll / 2, kDelay), settings.oscillator_ppm) +
         drift(std::max(poll / 4, poll / 2 - kDelay), settings.oscillator_ppm + settings.slew_ppm);
}

// Nodes keep their best messages until drift has made newer ones better. With exponential jitter,
// those that are late by under x come as a Poisson count of mean x * x / (2 * jitter * aging),
// where `aging` is the drift between two exchanges. These means give even odds of one, and of two.
constexpr double kBest = 0.69;
constexpr double kSecondBest = 1.68;

Duration lateness_of(double rank, Duration jitter, Duration aging) {
  return Duration{std::llround(std::sqrt(2 * rank * (jitter / 1.0ns) * (aging / 1.0ns)))};
}

// A server's link is its best exchange, and a host's edge its second-best.
Duration host_hop(const Settings& settings, Duration poll, const LocalTrip& trip) {
  const Duration link_aging = drift(settings.frame_period, 2 * settings.oscillator_ppm);
  const Duration host_aging = drift(poll / 2, 2 * settings.oscillator_ppm + settings.slew_ppm);
  const Duration beyond_link = std::max(trip.usual - trip.least, 0ns) / 2;
  Duration jitter = beyond_link;
  for (int step = 0; step < 3; ++step)
    jitter = std::min(beyond_link + lateness_of(kBest, jitter, link_aging), trip.usual / 2);
  return trip.usual / 2 - jitter + std::min(jitter, lateness_of(kSecondBest, jitter, host_aging));
}

// For a scope of these sites.
Duration frame_age(const Roster& roster, const Geography& geography,
                   const std::vector<std::string>& sites) {
  const Settings& settings = roster.settings;
  Duration trip{};
  for (const SitePair& pair : geography.pairs) {
    if (has(sites, pair.site_a) && has(sites, pair.site_b)) trip = std::max(trip, pair.round_trip);
  }
  // A pin is about its steerer's longest round trip old when it arrives, and serves until the next.
  return drift(trip + std::max(settings.frame_period, trip) / 2, settings.slew_ppm);
}

void add_scope(const Roster& roster, const Geography& geography, const Region* region,
               SiteWaits& half_widths) {
  const auto sites = serving_sites(roster, region);
  if (!all_known(sites, geography)) return;
  const Duration age = frame_age(roster, geography, sites);
  for (const auto& [site, share] : shares_of_distance(roster, geography, region))
    half_widths[site][region != nullptr ? Scope::region : Scope::cluster] = share + age;
}

// Each set of sites that `anchor_sites` might name instead of what it does.
std::vector<Region> favourites(const Roster& roster) {
  const auto all = serving_sites(roster);
  std::vector<Region> choices{{"", all}};
  for (const Region& region : roster.settings.regions)
    choices.push_back({region.name, serving_sites(roster, &region)});
  for (const std::string& site : all) choices.push_back({site, {site}});
  const Region present{"", roster.settings.anchor_sites};
  const auto favoured = serving_sites(roster, &present);
  std::set<std::vector<std::string>> seen{{}, favoured.empty() ? all : favoured};
  std::erase_if(choices, [&](const Region& choice) { return !seen.insert(choice.sites).second; });
  return choices;
}

void add_placements(Roster roster, const Geography& geography, Placement placement,
                    std::vector<Placement>& all) {
  placement.waits = estimate_waits(roster, geography);
  all.push_back(placement);
  if (!all_known(serving_sites(roster), geography)) return;
  for (const Region& favoured : favourites(roster)) {
    roster.settings.anchor_sites = favoured.sites;
    placement.favoured = favoured;
    placement.waits = estimate_waits(roster, geography);
    all.push_back(placement);
  }
}

// Returns the sites that lack coordinates for that.
std::vector<Place> guess_floors(const Settings& settings, std::vector<SitePair>& pairs) {
  std::set<std::string> unplaced;
  for (SitePair& pair : pairs) {
    if (pair.floor > 0ns) continue;
    for (const std::string& site : {pair.site_a, pair.site_b}) {
      if (std::ranges::count(settings.places, site, &Place::site) > 0) continue;
      unplaced.insert(site);
      pair.floor = scaled(pair.round_trip / 2, 1 / kUsualDelayPerFloor);
    }
  }
  return mapped(unplaced, [](const std::string& site) { return Place{site}; });
}

}  // namespace

SiteWaits estimate_waits(const Roster& roster, const Geography& geography) {
  const Settings& settings = roster.settings;
  SiteWaits waits;
  for (const std::string& site : sites_of(roster)) waits[site] = {};
  for (const std::string& site : serving_sites(roster))
    waits[site][Scope::site] =
        geography.local_trip(site).least / 4 + frame_age(roster, geography, {site});
  add_scope(roster, geography, nullptr, waits);
  for (const Region& region : settings.regions) add_scope(roster, geography, &region, waits);

  const Duration poll = std::min(settings.host_poll, kLongestSilence);
  for (auto& [site, scopes] : waits) {
    // The share of a site that gives no time has its hosts' whole way in it.
    const Duration hop =
        scopes[Scope::site] ? host_hop(settings, poll, geography.local_trip(site)) : 0ns;
    const Duration host = hop + poll_age(settings, poll) + kReadMargin;
    for (auto& wait : scopes.all) {
      if (wait) wait = 2 * (*wait + host);
    }
  }
  return waits;
}

std::vector<Placement> placements(const Roster& roster, const Geography& geography,
                                  const std::vector<Place>& places) {
  std::vector<Placement> all;
  add_placements(roster, geography, {}, all);
  Roster placed = roster;
  Geography floored = geography;
  Placement with_places{.places = places, .guessed = places.empty()};
  if (with_places.guessed) {
    with_places.places = guess_floors(roster.settings, floored.pairs);
  } else {
    // The first place of a site is the one that counts.
    placed.settings.places.insert(placed.settings.places.begin(), places.begin(), places.end());
    floored.pairs = expected_pairs(placed, geography.pairs);
  }
  if (!with_places.places.empty()) add_placements(placed, floored, with_places, all);
  return all;
}

}  // namespace sc
