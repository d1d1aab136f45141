#include "protocol/steering/ranking.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// The two that a host needs, and one to outvote a liar.
constexpr size_t kLeadersPerSite = 3;
// If it shares its links' needs, an anchor whose round trips are longer by this costs the others a
// quarter of it.
constexpr Duration kMarkedlySlower = 100us;

struct Merit {
  bool slow = false;
  bool unfavoured = false;
  bool spare = false;
  Duration round_trip{};  // the mean, to all others
  size_t index = 0;

  auto operator<=>(const Merit&) const = default;
};

// Between two anchors of one site, the difference is that of their links to all the rest.
Duration mean_round_trip(size_t anchor, const Rooms& room) {
  const auto rest = static_cast<int64_t>(std::max<size_t>(room.size(), 3) - 2);
  Duration mean{};
  for (size_t j = 0; j < room.size(); ++j) mean -= (room[anchor][j] + room[j][anchor]) / rest;
  return mean;
}

// A lag is in all of an anchor's links, so it shows in the one to its peer too. An excess that this
// link can't account for comes from the peer's lucky exchange, or from a floor that one has lost.
bool lags(const Merit& one, const Merit& peer, const Rooms& room) {
  const Duration excess = one.round_trip - peer.round_trip;
  const Duration local = -(room[one.index][peer.index] + room[peer.index][one.index]);
  return excess > kMarkedlySlower && local > excess;
}

// The link between two anchors of a site that are cut off from each other only ages, unless a chain
// of messages makes up for it. Hosts need two narrow pins, so where there is a third anchor, one
// end pays for the whole link. Which one must not change from frame to frame.
void blame_local_cuts(std::vector<Merit>& site, const std::vector<Candidate>& group,
                      const Rooms& room, const Rates& rates) {
  for (Merit& one : site) {
    const Report& own = *group[one.index].report;
    const auto cut_from = [&](const Merit& peer) {
      const Report& other = *group[peer.index].report;
      return !peer.slow && other.anchor < own.anchor &&
             -(room[one.index][peer.index] + room[peer.index][one.index]) > kStaleLink &&
             !has_fresh_link(own, other, rates) && !has_fresh_link(other, own, rates);
    };
    if (std::ranges::count(site, false, &Merit::slow) > 2)
      one.slow |= std::ranges::any_of(site, cut_from);
  }
}

// A site's lag would pass for distance, which is shared. What tells them apart is that even its
// quickest two anchors are far from each other, or that each one's round trips have all grown.
std::set<SiteId> slow_sites(const std::vector<Candidate>& group, const Rooms& room) {
  std::map<SiteId, Duration> local;
  Duration best = kLargestDuration;
  for (size_t i = 0; i < group.size(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      if (group[i].report->site != group[j].report->site) continue;
      const Duration trip = std::max(-(room[i][j] + room[j][i]), 0ns);
      Duration& least = local.try_emplace(group[i].report->site, trip).first->second;
      least = std::min(least, trip);
      best = std::min(best, trip);
    }
  }
  std::set<SiteId> slow;
  for (const Candidate& one : group) slow.insert(one.report->site);
  for (const Candidate& one : group) {
    if (!one.report->lagging) slow.erase(one.report->site);
  }
  for (const auto& [site, trip] : local) {
    if (trip > best + kSiteLag) slow.insert(site);
  }
  return slow;
}

std::vector<Merit> merits_of(const std::vector<Candidate>& group, const Rooms& room,
                             const Evidence& evidence) {
  const Topology& topology = evidence.topology();
  std::map<SiteId, std::vector<Merit>> sites;
  for (size_t i = 0; i < group.size(); ++i) {
    const SiteId site = group[i].report->site;
    sites[site].push_back({.unfavoured = !topology.favours(site),
                           .round_trip = mean_round_trip(i, room),
                           .index = i});
  }
  const std::set<SiteId> slow = slow_sites(group, room);
  std::vector<Merit> all;
  Witnesses quick;
  for (auto& [site, merits] : sites) {
    std::ranges::sort(merits);
    // The best of three may be a liar.
    const Merit usual = merits[merits.size() >= 3 ? 1 : 0];
    for (size_t n = 0; n < merits.size(); ++n) {
      merits[n].slow = slow.contains(site) || lags(merits[n], usual, room);
      merits[n].spare = n >= kLeadersPerSite;
      if (!merits[n].slow) quick.add(site, group[merits[n].index].report->anchor, topology);
    }
    blame_local_cuts(merits, group, room, evidence.rates());
    all.insert(all.end(), merits.begin(), merits.end());
  }
  // Slow anchors are set aside only if some site gives time without them.
  for (Merit& merit : all) merit.slow &= quick.enough();
  std::ranges::sort(all);
  return all;
}

}  // namespace

Ranking rank(std::vector<Candidate>& group, const Evidence& evidence) {
  Rooms unsorted(group.size());
  for (size_t i = 0; i < group.size(); ++i) {
    for (const Candidate& high : group)
      unsorted[i].push_back(room(evidence, group[i].index, high.index).value_or(0ns));
  }
  const std::vector<Merit> merits = merits_of(group, unsorted, evidence);
  Ranking ranking;
  std::vector<Candidate> sorted;
  for (const Merit& merit : merits) {
    sorted.push_back(group[merit.index]);
    std::vector<Duration>& row = ranking.room.emplace_back();
    for (const Merit& high : merits) row.push_back(unsorted[merit.index][high.index]);
    ranking.quick += merit.slow ? 0 : 1;
    // Spare ones lead if no others are quick, as when a cut is blamed on a site's first three.
    const Merit& best = merits.front();
    ranking.leading +=
        !merit.slow && merit.spare == best.spare && merit.unfavoured == best.unfavoured ? 1 : 0;
  }
  group = std::move(sorted);
  return ranking;
}

}  // namespace sc
