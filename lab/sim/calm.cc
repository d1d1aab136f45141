#include "sim/calm.h"

#include <algorithm>
#include <tuple>

#include "scenario/situation.h"

namespace sc::lab {
namespace {

// A lost packet doubles a host's drift, and the swarm loses up to 6% of its exchanges.
constexpr double kQuantile = 0.9;
constexpr Duration kShortestStretch = 1s;
constexpr Duration kNoChain = 24h;

Duration round_trip(const Situation& calm, SiteIndex a, SiteIndex b) {
  return calm.path(a, b).delay + calm.path(b, a).delay;
}

Duration floors(const Scenario& scenario, SiteIndex a, SiteIndex b) {
  return 2 * scenario.settings.floor(id_of(scenario.sites[a].name), id_of(scenario.sites[b].name));
}

// For each ordered pair of `sites`, the least sum of `length` over a chain of links.
std::vector<Duration> shortest(const std::vector<SiteIndex>& sites, const Linked& linked,
                               const auto& length) {
  const size_t count = sites.size();
  std::vector<Duration> best(count * count, kNoChain);
  for (size_t i = 0; i < best.size(); ++i) {
    const SiteIndex from = sites[i / count];
    const SiteIndex to = sites[i % count];
    if (!linked || linked(from, to)) best[i] = length(from, to);
  }
  for (size_t via = 0; via < count; ++via) {
    for (size_t i = 0; i < best.size(); ++i) {
      best[i] = std::min(best[i], best[i - i % count + via] + best[via * count + via] +
                                      best[via * count + i % count]);
    }
  }
  return best;
}

}  // namespace

Duration slack(const Scenario& scenario, const Situation& calm, SiteIndex a, SiteIndex b) {
  const bool wrong = std::ranges::any_of(scenario.links, [&](const Link& link) {
    const auto [one, other] = link.between;
    return floors(scenario, one, other) > round_trip(calm, one, other);
  });
  return round_trip(calm, a, b) + calm.path(a, b).jitter - (wrong ? 0ns : floors(scenario, a, b));
}

Duration diameter(const Scenario& scenario, const Situation& calm,
                  const std::vector<SiteIndex>& sites, const Linked& linked) {
  const std::vector<Duration> best = shortest(
      sites, linked, [&](SiteIndex a, SiteIndex b) { return slack(scenario, calm, a, b); });
  return best.empty() ? 0ns : std::ranges::max(best);
}

Duration worst_ring(const Scenario& scenario, const Situation& calm,
                    const std::vector<SiteIndex>& sites, const Linked& linked) {
  const size_t count = sites.size();
  const std::vector<Duration> step = shortest(sites, linked, [&](SiteIndex a, SiteIndex b) {
    return (slack(scenario, calm, a, b) + calm.path(a, b).delay - calm.path(b, a).delay) / 2;
  });
  Duration worst{};
  std::vector<Duration> longest = step;  // of the walks of `steps` steps
  for (size_t steps = 2; steps <= count; ++steps) {
    std::vector<Duration> next(longest.size(), -kNoChain);
    for (size_t i = 0; i < next.size(); ++i) {
      for (size_t via = 0; via < count; ++via)
        next[i] = std::max(next[i], longest[i - i % count + via] + step[via * count + i % count]);
      if (i / count == i % count) worst = std::max(worst, next[i] / static_cast<int64_t>(steps));
    }
    longest = std::move(next);
  }
  return worst;
}

Duration beyond_geography(const Scenario& scenario, SiteIndex site) {
  const Settings& settings = scenario.settings;
  const Situation calm = calm_situation(scenario, {});
  // Hosts ask their own site, or else the nearest in their region, or else the nearest.
  const auto region_of = [&](SiteIndex of) {
    return settings.region_of(id_of(scenario.sites[of].name));
  };
  std::tuple nearest{true, true, kLargestDuration};
  Duration longest_trip{};
  for (SiteIndex other = 0; other < scenario.sites.size(); ++other) {
    if (!gives_time(scenario, other)) continue;
    longest_trip = std::max(longest_trip, round_trip(calm, site, other));
    const bool in_region = region_of(site) != nullptr && region_of(site) == region_of(other);
    const Duration hop = (slack(scenario, calm, site, other) + calm.path(site, other).jitter) / 2;
    nearest = std::min(nearest, {other != site, !in_region, hop});
  }
  const Duration drift = scaled(settings.host_poll + settings.frame_period + longest_trip,
                                drift_bound_ppm(settings.oscillator_ppm, settings.slew_ppm) / 1e6);
  return std::get<Duration>(nearest) + scenario.machines.reply_cost / 2 + drift + kReadMargin;
}

Duration network_allows(const Scenario& scenario, SiteIndex site, Scope scope) {
  const auto scope_of = [&](SiteIndex of) {
    return scenario.settings.scopes_of(id_of(scenario.sites[of].name))[scope];
  };
  std::vector<SiteIndex> sites;
  for (SiteIndex other = 0; other < scenario.sites.size(); ++other) {
    if (gives_time(scenario, other) && scope_of(other) == scope_of(site)) sites.push_back(other);
  }
  const Duration widest = diameter(scenario, calm_situation(scenario, {}), sites, {});
  return geography(widest, !scenario.settings.anchor_sites.empty()) +
         beyond_geography(scenario, site);
}

CalmCheck::CalmCheck(const Scenario& scenario) : scenario_(&scenario) {
  for (const Scope scope : scopes_read(scenario)) widths_[scope].resize(scenario.sites.size());
}

void CalmCheck::advance(RunTime now, bool calm) {
  if (calm == since_.has_value()) return;
  if (since_ && now - *since_ >= kShortestStretch) judge(*since_, now);
  since_ = calm ? std::optional(now) : std::nullopt;
  for (auto& sites : widths_.all) std::ranges::for_each(sites, &Histogram::clear);
}

void CalmCheck::judge(RunTime from, RunTime to) {
  judged_ += to - from;
  for (const Scope scope : kScopes) {
    for (SiteIndex site = 0; site < widths_[scope].size(); ++site) {
      if (widths_[scope][site].count() == 0) continue;
      const double reached = widths_[scope][site].quantile_ms(kQuantile);
      const double allowed = to_ms(network_allows(*scenario_, site, scope));
      if (reached <= worst_.factor * allowed) continue;
      worst_ = {reached / allowed,
                fmt::format("from {:.1f} to {:.1f} s, site {} had {:.3f} ms in its {} scope, where "
                            "the network allows {:.3f}",
                            to_seconds(from), to_seconds(to), scenario_->sites[site].name, reached,
                            kind_name(scope), allowed)};
    }
  }
}

}  // namespace sc::lab
