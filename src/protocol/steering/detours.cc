#include "protocol/steering/detours.h"

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// The steerer's roster has only the scope's own sites.
struct OutsideSites {
  std::set<SiteId> believed;

  size_t sources_needed(SiteId site) const { return believed.contains(site) ? 1 : 2; }
};

}  // namespace

std::optional<Duration> least_gap_by_detour(const DetourEnd& from, const DetourEnd& to,
                                            const Rates& rates) {
  std::vector<Testimony<Duration>> chains;
  OutsideSites sites;
  for (const Detour& first : from.detours) {
    const auto second = std::ranges::find(to.detours, first.server, &Detour::server);
    if (second == to.detours.end() || second->link.peer != first.link.peer ||
        second->site != first.site)
      continue;
    if (first.believed && second->believed) sites.believed.insert(first.site);
    const LocalTime stop = first.link.out.received;
    chains.push_back({first.site, first.server,
                      first.link.out.least_gap(from.at, stop, rates) + first.floor +
                          second->link.back.least_gap(stop, to.at, rates) + second->floor});
  }
  return strongest_borne_out(std::move(chains), std::greater{}, sites);
}

}  // namespace sc
