// The waits that `init` and `status` estimate, against those of simulated applications.

#include "tools/admin/commit_waits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "scenario/nodes.h"
#include "sim/simulation.h"
#include "tools/admin/view.h"

namespace sc::lab {
namespace {

// With no faults, no coordinates and no favourite, and with a wait for every stamp in each scope.
Scenario plain(Scenario scenario) {
  scenario.duration = 5s;
  scenario.faults.clear();
  scenario.expect = {.recovered = 250ms};
  scenario.load = {.stamps_per_s = 500, .commit_wait = 1, .scopes = true};
  scenario.settings.places.clear();
  scenario.settings.anchor_sites.clear();
  for (Site& site : scenario.sites) {
    site.servers = std::min<uint32_t>(site.servers, 4);
    site.hosts = 4;
  }
  return scenario;
}

// Two to six sites in a city, a country or the world, on crooked and lopsided routes.
Scenario drawn_layout(uint64_t seed) {
  Random random = random_for(seed, "layout");
  const auto between = [&](double least, double most) {
    return std::lerp(least, most, random.fraction());
  };
  Scenario scenario{.name = fmt::format("layout {}", seed), .seed = seed};
  scenario.clocks.drift_ppm = between(0, 100);
  const double degrees = std::pow(10, between(0, 1.8));
  Settings& settings = scenario.settings;
  settings.takeover_after = 1s;
  settings.regions = {{"near", {"a", "b"}}};
  for (const char letter : std::string("abcdef", 2 + random.below(5))) {
    const std::string name(1, letter);
    Site& site = scenario.sites.emplace_back(Site{name});
    site.servers = 3;
    site.lan.delay = scaled(10us, between(1, 20));
    site.lan.jitter = scaled(site.lan.delay, between(0, 0.5));
    settings.places.push_back({name, static_cast<int32_t>(between(-5e5, 5e5) * degrees),
                               static_cast<int32_t>(between(-1e6, 1e6) * degrees)});
  }
  for (SiteIndex b = 0; b < scenario.sites.size(); ++b) {
    for (SiteIndex a = 0; a < b; ++a) {
      const Duration light =
          settings.floor(id_of(scenario.sites[a].name), id_of(scenario.sites[b].name));
      const Duration way = scaled(light, between(1.7, 3.5)) + 300us;
      const double skew = between(-0.25, 0.25);
      scenario.links.push_back(
          {{a, b}, {{{scaled(way, 1 + skew), 100us}, {scaled(way, 1 - skew), 100us}}}});
    }
  }
  return scenario;
}

Roster roster_of(const Scenario& scenario) {
  Roster roster{.settings = scenario.settings};
  for (const Node& node : draw_nodes(scenario)) {
    if (!node.is_host()) roster.members.push_back({node.name, scenario.sites[node.site].name});
  }
  return roster;
}

void expect_to_match(const SiteWaits& estimate, const Report& report) {
  const auto compare = [&](const std::vector<SiteReport>& sites, Scope scope) {
    for (const SiteReport& site : sites) {
      const double simulated = site.commit_wait.value().median;
      const double estimated = to_ms(estimate.at(site.name)[scope].value());
      EXPECT_NEAR(estimated, simulated, std::max(simulated / 10, 0.1))
          << site.name << ", in the scope of its " << name_of(scope);
    }
  };
  compare(report.sites, Scope::cluster);
  for (const ScopeReport& scope : report.scopes) compare(scope.sites, scope.kind);
}

// Every placement is foretold from the statuses of the first run alone.
void expect_status_to_foretell(const Scenario& layout, Duration run = 5s) {
  Scenario present = plain(layout);
  present.duration = run;
  ClusterView view{roster_of(present)};
  Scenario settled = present;
  settled.duration = 60s;  // servers take so long to learn their usual round trips
  settled.load = {};
  simulate(settled,
           {.on_status = [&](const ServerStatus& status) { view.statuses[status.id] = status; }});
  const auto all = placements(view.roster, geography_of(view), layout.settings.places);
  EXPECT_GE(all.size(), layout.sites.size());
  for (const Placement& placement : all) {
    if (placement.guessed) continue;
    Scenario changed = present;
    changed.settings.places = placement.places;
    changed.settings.anchor_sites = placement.favoured.value_or(Region{}).sites;
    SCOPED_TRACE(fmt::format("{} places, favouring [{}]", placement.places.size(),
                             fmt::join(changed.settings.anchor_sites, ", ")));
    expect_to_match(placement.waits, simulate(changed));
  }
}

Scenario from_file(const std::string& name) {
  return load_scenario(fmt::format(SOURCE_DIR "/scenarios/{}.toml", name)).value();
}

using CommitWaitsOfAFile = testing::TestWithParam<std::string>;

TEST_P(CommitWaitsOfAFile, AreForetoldByStatus) {
  expect_status_to_foretell(from_file(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Files, CommitWaitsOfAFile,
                         testing::Values("harrowgate-jersey", "harrowgate-scopes", "lopsided",
                                         "cloud"));

using CommitWaitsOfADrawnLayout = testing::TestWithParam<uint32_t>;

TEST_P(CommitWaitsOfADrawnLayout, AreForetoldByStatus) {
  // Here site a's steerer takes office too late to build on the birth, and waits out two holds.
  expect_status_to_foretell(drawn_layout(GetParam()), GetParam() == 201 ? 12s : 5s);
}

// Round trips can't show that a loop of sites is quicker one way, so here none is. They are
// given as docs/commands.md asks.
TEST_P(CommitWaitsOfADrawnLayout, AreForetoldByInit) {
  const Scenario layout = drawn_layout(GetParam());
  Scenario scenario = plain(layout);
  scenario.duration = 12s;  // after its birth, a scope may have to wait out two holds
  scenario.settings.places = layout.settings.places;
  if (scenario.sites.size() > 2) scenario.sites.back().servers = 0;
  Geography given;
  for (const Site& site : scenario.sites) {
    const Duration trip = 2 * (site.lan.delay + site.lan.jitter);
    if (site.servers > 0) given.local_trips[site.name] = {trip, trip};
  }
  for (auto& [sites, paths] : scenario.links) {
    paths[1] = paths[0];
    given.pairs.push_back({scenario.sites[sites[0]].name, scenario.sites[sites[1]].name,
                           2 * paths[0].delay + paths[0].jitter});
  }
  const Roster roster = roster_of(scenario);
  given.pairs = expected_pairs(roster, given.pairs);
  expect_to_match(estimate_waits(roster, given), simulate(scenario));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CommitWaitsOfADrawnLayout, testing::Range(201U, 205U));

}  // namespace
}  // namespace sc::lab
