#include "protocol/server/cuts.h"

#include <algorithm>
#include <bitset>
#include <tuple>

#include "common/base/vectors.h"

namespace sc {
namespace {

using Set = std::bitset<kMostAnchors>;
using Graph = std::vector<Set>;  // for each anchor, those that it is in touch with
using Sites = std::map<SiteId, Set>;

// Either end's polls keep a link fresh. An end that doesn't say leaves it to the other.
Graph direct_links(const std::vector<Hearing>& anchors) {
  const auto hears = [](const Hearing& one, const Hearing& other) {
    return one.unheard ? !has(*one.unheard, other.server) : !other.unheard;
  };
  Graph graph(anchors.size());
  for (size_t a = 0; a < anchors.size(); ++a) {
    for (size_t b = 0; b < anchors.size(); ++b)
      graph[a].set(b, hears(anchors[a], anchors[b]) || hears(anchors[b], anchors[a]));
  }
  return graph;
}

// Those that a site outside the scope relates.
Graph detours_between(const std::vector<Hearing>& anchors, const Rates& rates) {
  Graph graph(anchors.size());
  for (size_t a = 0; a < anchors.size(); ++a) {
    for (size_t b = 0; b < anchors.size(); ++b) {
      const auto end = [&](size_t n) { return DetourEnd{.detours = anchors[n].detours}; };
      graph[a].set(b, least_gap_by_detour(end(a), end(b), rates).has_value());
    }
  }
  return graph;
}

// As in Evidence, a chain takes as many stops in one site as a source does. But none through
// another site counts between two anchors of a site that can do without one. They would share its
// length, and hosts go by the second narrowest.
Graph with_chains(Graph graph, const Graph& detours, const Set& left, const Sites& sites,
                  const Roster& roster) {
  Graph mates(graph.size());
  for (const auto& [site, own] : sites) {
    if ((own & left).count() <= roster.sources_needed(site)) continue;
    for (size_t n = 0; n < graph.size(); ++n) mates[n] |= own[n] ? own : Set{};
  }
  for (size_t n = 0; n < graph.size(); ++n) graph[n] |= detours[n] & ~mates[n];
  for (const auto& [site, stops] : sites) {
    const size_t needed = roster.sources_needed(site);
    for (size_t a = 0; a < graph.size(); ++a) {
      Set& reached = graph[a];
      for (size_t b = 0; b < graph.size(); ++b) {
        if (mates[a][b] && !stops[a]) continue;
        if (!reached[b] && (reached & graph[b] & stops & left).count() >= needed) reached.set(b);
      }
    }
  }
  return graph;
}

// For each site, the number of sites to which it has lost a link.
std::map<SiteId, ptrdiff_t> losses_of(const Graph& direct, const Sites& sites) {
  std::map<SiteId, ptrdiff_t> losses;
  for (const auto& [site, own] : sites) {
    Set lost;
    for (size_t n = 0; n < direct.size(); ++n) lost |= own[n] ? ~direct[n] : Set{};
    losses[site] = std::ranges::count_if(
        sites, [&](const auto& other) { return (other.second & lost).any(); });
  }
  return losses;
}

// In the site with the most losses, the anchor that is out of touch with the most others.
// Nothing, if all that are left are in touch.
std::optional<size_t> worst(const std::vector<Hearing>& anchors, const Graph& graph,
                            const Set& left, const Sites& sites,
                            const std::map<SiteId, ptrdiff_t>& losses) {
  std::optional<size_t> found;
  std::tuple<ptrdiff_t, size_t, bool, bool> most;
  for (const auto& [site, own] : sites) {
    std::optional<size_t> here;
    // Of two that are alike, the one that hosts ask far more is the one that they can reach.
    const auto blame = [&](size_t n) {
      const Hearing& one = anchors[n];
      const double use = (one.requests_per_s + 1) * (one.was_blamed ? 1 : 3);
      return std::tuple{(left & ~graph[n]).count(), one.blamed_by_cluster, -use, one.server};
    };
    for (size_t n = 0; n < anchors.size(); ++n) {
      if (!own[n] || !left[n]) continue;
      if (!here || blame(n) > blame(*here)) here = n;
    }
    if (!here || (left & ~graph[*here]).none()) continue;
    const std::tuple key{losses.at(site), (left & ~graph[*here]).count(),
                         anchors[*here].blamed_by_cluster, anchors[*here].was_blamed};
    if (found && key <= most) continue;
    most = key;
    found = here;
  }
  return found;
}

}  // namespace

std::map<ServerId, Fitness> blame_cuts(const std::vector<Hearing>& anchors, const Roster& roster) {
  Sites sites;
  Set left;
  for (size_t n = 0; n < anchors.size(); ++n) {
    sites[anchors[n].site].set(n);
    left.set(n);
  }
  const Graph direct = direct_links(anchors);
  std::map<ServerId, Fitness> verdicts;
  const auto losses = losses_of(direct, sites);
  const auto worst_in = [&](const Graph& graph) {
    return worst(anchors, graph, left, sites, losses);
  };
  if (!worst_in(direct)) return verdicts;
  const Graph detours = detours_between(anchors, roster.settings.era(0).rates());
  while (const auto cut = worst_in(with_chains(direct, detours, left, sites, roster))) {
    verdicts[anchors[*cut].server] = Fitness::cut_off;
    left.reset(*cut);
  }
  while (const auto half = worst_in(direct)) {
    verdicts[anchors[*half].server] = Fitness::half_connected;
    left.reset(*half);
  }
  return verdicts;
}

// The steerer is measured by the same links as its rival, so the steering can't go round in
// circles. If it is no anchor, the best of its site stands for it.
ServerId reaches_further(const std::vector<Hearing>& anchors, const std::vector<ServerId>& beyond,
                         const Member& steerer) {
  Graph graph = direct_links(anchors);
  for (size_t n = 0; n < anchors.size(); ++n) {
    const auto& unheard = anchors[n].unheard;
    for (size_t far = 0; far < beyond.size(); ++far)
      graph[n].set(anchors.size() + far, unheard && !has(*unheard, beyond[far]));
  }
  const bool is_anchor = std::ranges::count(anchors, steerer.id(), &Hearing::server) > 0;
  std::pair<size_t, ServerId> best;
  size_t own = anchors.size();
  for (size_t n = 0; n < anchors.size(); ++n) {
    Set reached;
    for (size_t relay = 0; relay < anchors.size(); ++relay) {
      if (graph[n][relay]) reached |= graph[relay];
    }
    best = std::max(best, {reached.count(), anchors[n].server});
    if (is_anchor ? anchors[n].server == steerer.id() : anchors[n].site == steerer.site_id())
      own = std::max(own, reached.count());
  }
  return best.first > own ? best.second : 0;
}

}  // namespace sc
