#include "tools/admin/geography.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/base/vectors.h"
#include "protocol/cluster/topology.h"
#include "protocol/steering/shape.h"

namespace sc {
namespace {

constexpr LocalTrip kQuietLocalTrip{40us, 40us};

// Of one way, on average. Nodes drop a floor that a round trip has beaten.
Duration beyond_floor(const SitePair& pair) {
  return (pair.round_trip + pair.lateness) / 2 - (pair.floor_is_beaten() ? 0ns : pair.floor);
}

// The delay beyond the floors from each of some sites to each other, by the best chain of them.
class Delays {
 public:
  Delays(const std::vector<std::string>& sites, const std::vector<SitePair>& pairs)
      : delays_(sites.size(), std::vector<std::optional<Duration>>(sites.size())) {
    for (const std::string& site : sites) index_.emplace(site, index_.size());
    for (const SitePair& pair : pairs) {
      if (!index_.contains(pair.site_a) || !index_.contains(pair.site_b)) continue;
      delays_[index_[pair.site_a]][index_[pair.site_b]] = beyond_floor(pair) + pair.skew;
      delays_[index_[pair.site_b]][index_[pair.site_a]] = beyond_floor(pair) - pair.skew;
    }
    for (size_t via = 0; via < sites.size(); ++via) chain_through(via);
  }

  std::optional<Duration> of(const std::string& from, const std::string& to) const {
    if (!index_.contains(from) || !index_.contains(to)) return std::nullopt;
    return delays_[index_.at(from)][index_.at(to)];
  }

 private:
  void chain_through(size_t via) {
    // Wrong floors can make a loop negative, and so its repeats ever more so.
    constexpr Duration kLeast = -1h;
    for (auto& from : delays_) {
      for (size_t to = 0; to < from.size(); ++to) {
        const auto first = from[via];
        const auto second = delays_[via][to];
        if (first && second)
          from[to] =
              std::min(from[to].value_or(kLargestDuration), std::max(*first + *second, kLeast));
      }
    }
  }

  std::map<std::string, size_t> index_;
  std::vector<std::vector<std::optional<Duration>>> delays_;
};

// The site of each anchor that shares the distance, in the order that `rank` gives them.
std::vector<std::string> anchors_in(const std::vector<std::string>& sites, const Roster& roster,
                                    const Topology& topology, const Delays& delays) {
  std::set<std::tuple<bool, Duration, std::string>> order;
  for (const std::string& site : sites) {
    Duration trips{};
    for (const std::string& other : sites) {
      if (other != site)
        trips += delays.of(site, other).value_or(0ns) + delays.of(other, site).value_or(0ns);
    }
    order.emplace(!topology.favours(id_of(site)), trips, site);
  }
  std::vector<std::string> anchors;
  for (const auto& [unfavoured, trips, site] : order) {
    anchors.insert(anchors.end(),
                   std::min<size_t>(roster.members_in(id_of(site)), kFewestAnchorsPerSite), site);
  }
  return anchors;
}

std::map<std::string, Duration> pin_widths(const Roster& roster, const Geography& geography,
                                           const Region* region) {
  const auto sites = serving_sites(roster, region);
  const Delays delays(serving_sites(roster), geography.pairs);
  std::map<std::pair<std::string, std::string>, Duration> rooms;
  for (const std::string& site : sites) rooms[{site, site}] = -geography.local_trip(site).least / 2;
  for (const SitePair& pair : geography.pairs) {
    rooms[{pair.site_a, pair.site_b}] = -delays.of(pair.site_b, pair.site_a).value_or(0ns);
    rooms[{pair.site_b, pair.site_a}] = -delays.of(pair.site_a, pair.site_b).value_or(0ns);
  }

  const Topology topology(roster);
  const auto anchors = anchors_in(sites, roster, topology, delays);
  Rooms room;
  for (const std::string& low : anchors) {
    room.push_back(mapped(anchors, [&](const std::string& high) { return rooms[{low, high}]; }));
    room.back()[room.size() - 1] = 0ns;
  }
  const auto leading = static_cast<size_t>(std::ranges::count_if(anchors, [&](const auto& site) {
    return topology.favours(id_of(site)) == topology.favours(id_of(anchors.front()));
  }));
  std::vector<Band> shape = overlapping(best_centers(leading, room), room);
  while (shape.size() < anchors.size()) shape.push_back(fitted(shape.size(), shape, room));

  std::map<std::string, Duration> widths;
  for (size_t n = 0; n < anchors.size(); ++n)
    widths[anchors[n]] += shape[n].half_width / std::ranges::count(anchors, anchors[n]);
  return widths;
}

}  // namespace

LocalTrip Geography::local_trip(const std::string& site) const {
  const auto found = local_trips.find(site);
  return found != local_trips.end() ? found->second : kQuietLocalTrip;
}

const SitePair* Geography::between(const std::string& a, const std::string& b) const {
  const auto found = std::ranges::find_if(pairs, [&](const SitePair& pair) {
    return (pair.site_a == a && pair.site_b == b) || (pair.site_a == b && pair.site_b == a);
  });
  return found != pairs.end() ? &*found : nullptr;
}

std::vector<std::string> serving_sites(const Roster& roster, const Region* region) {
  std::set<std::string> sites;
  for (const Member& member : roster.members) {
    if (region == nullptr || has(region->sites, member.site)) sites.insert(member.site);
  }
  std::erase_if(sites, [&](const std::string& site) { return !roster.gives_time(id_of(site)); });
  return {sites.begin(), sites.end()};
}

std::vector<SitePair> ranked(std::vector<SitePair> pairs, const Roster& roster) {
  for (SitePair& pair : pairs)
    pair.floor = roster.settings.floor(id_of(pair.site_a), id_of(pair.site_b));
  const Delays delays(serving_sites(roster), pairs);
  for (SitePair& pair : pairs) {
    const auto there = delays.of(pair.site_a, pair.site_b);
    const auto back = delays.of(pair.site_b, pair.site_a);
    pair.by_chain = there && back ? *there + *back : kLargestDuration;
  }
  std::ranges::stable_sort(pairs, std::greater{}, &SitePair::least_half_width);
  return pairs;
}

// Nothing passes between two sites that have only hosts.
std::vector<SitePair> expected_pairs(const Roster& roster, std::vector<SitePair> known) {
  const Settings by_light{.places = roster.settings.places};
  std::set<std::pair<std::string, std::string>> listed;
  for (const SitePair& pair : known) listed.insert(std::minmax(pair.site_a, pair.site_b));
  for (const std::string& site : serving_sites(roster)) {
    if (std::ranges::count(by_light.places, site, &Place::site) == 0) continue;
    for (const Place& other : by_light.places) {
      if (other.site == site || !listed.insert(std::minmax(site, other.site)).second) continue;
      const Duration usual =
          scaled(by_light.floor(id_of(site), id_of(other.site)), kUsualDelayPerFloor);
      const Duration floor = roster.settings.floor(id_of(site), id_of(other.site));
      known.push_back({.site_a = site,
                       .site_b = other.site,
                       .round_trip = 2 * std::max(usual, floor) + kQuietLocalTrip.least,
                       .guessed = true});
    }
  }
  return ranked(std::move(known), roster);
}

std::map<std::string, Duration> shares_of_distance(const Roster& roster, const Geography& geography,
                                                   const Region* region) {
  const auto pinned = pin_widths(roster, geography, region);
  auto shares = pinned;
  const auto ask = [&](const std::string& host_site, const std::string& source, Duration way) {
    if (pinned.contains(host_site) || !pinned.contains(source)) return;
    // Only its region's servers can give a host that scope, so it keeps to those.
    const Region* own = roster.settings.region_of(id_of(host_site));
    const auto serves = [&](const std::string& site) { return pinned.contains(site); };
    if ((region != nullptr && own != region) ||
        (own != nullptr && !has(own->sites, source) && std::ranges::any_of(own->sites, serves)))
      return;
    Duration& share = shares.try_emplace(host_site, kLargestDuration).first->second;
    share = std::min(share, pinned.at(source) + way);
  };
  for (const SitePair& pair : geography.pairs) {
    ask(pair.site_a, pair.site_b, beyond_floor(pair));
    ask(pair.site_b, pair.site_a, beyond_floor(pair));
  }
  return shares;
}

}  // namespace sc
