#include "sim/calm.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The way from a to c through b takes 6 ms, and the direct one 16.
Scenario three_sites(const std::string& more) {
  return parse_scenario(R"(duration_s = 12
    site = [{name = "a", servers = 3, hosts = 3, lan_delay_ms = 0.1, lan_jitter_ms = 0},
            {name = "b", servers = 3, lan_delay_ms = 0, lan_jitter_ms = 0}, {name = "c", servers = 3},
            {name = "d", hosts = 1}]
    link = [{between = ["a", "b"], delay_ms = [2, 0]}, {between = ["b", "c"], delay_ms = 3, floor_ms = 1},
            {between = ["a", "c"], delay_ms = 8}, {between = ["d", "a"], delay_ms = 1},
            {between = ["d", "b"], delay_ms = 2}, {between = ["d", "c"], delay_ms = 2}]
    region = [{name = "ab", sites = ["a", "b"]}]
    machines = {reply_us = 0}
    )" + more,
                        "test.toml")
      .value();
}

TEST(Calm, TheNetworkAllowsGeographyOneHopAndSomeDrift) {
  const Scenario scenario = three_sites("settings = {poll_ms = 200, frame_ms = 84}");
  const double rest_ms = 0.1 + 0.105 + 0.01;  // the hop, 300 ms at the drift bound, and the margin
  EXPECT_NEAR(to_ms(network_allows(scenario, 0, Scope::cluster)), 1.5 + rest_ms, 0.001);
  EXPECT_NEAR(to_ms(network_allows(scenario, 0, Scope::region)), 0.5 + rest_ms, 0.001);
  EXPECT_NEAR(to_ms(network_allows(scenario, 0, Scope::site)), 0.05 + rest_ms, 0.001);
  EXPECT_NEAR(to_ms(network_allows(scenario, 3, Scope::cluster)), 1.5 + 1 + 0.11, 0.01);
}

TEST(Calm, HostsBesideAVoterAreAllowedTheHopToTheirRegion) {
  Scenario scenario = three_sites("");
  scenario.sites[3].servers = 1;
  scenario.sites[3].only_votes = true;
  const Duration to_nearest = beyond_geography(scenario, 3);
  scenario.settings.regions = {{"cd", {"c", "d"}}};
  EXPECT_EQ(beyond_geography(scenario, 3) - to_nearest, 1ms);
}

TEST(Calm, ARingOfLopsidedLinksTakesMoreThanAnyPair) {
  const auto ring_ms = [](std::string_view delays) {
    const Scenario scenario = parse_scenario(fmt::format(R"(duration_s = 1
      site = [{{name = "a", servers = 3}}, {{name = "b", servers = 3}}, {{name = "c", servers = 3}}]
      link = [{{between = ["a", "b"], delay_ms = {0}}}, {{between = ["b", "c"], delay_ms = {0}}},
              {{between = ["c", "a"], delay_ms = {0}}}])",
                                                         delays),
                                             "test.toml")
                                  .value();
    return to_ms(worst_ring(scenario, calm_situation(scenario, {}), {0, 1, 2}, {}));
  };
  EXPECT_NEAR(ring_ms("30"), 30, 0.01);
  EXPECT_NEAR(ring_ms("[40, 20]"), 40, 0.01);
}

TEST(Calm, EachStretchIsJudgedOnItsOwnAndNothingBetween) {
  const Scenario scenario = three_sites("");
  const Duration allowed = network_allows(scenario, 0, Scope::cluster);
  CalmCheck check(scenario);
  check.advance(0s, true);
  for (int i = 0; i < 100; ++i) check.add(0, Scope::cluster, allowed);
  check.advance(2s, false);
  check.add(0, Scope::cluster, 9 * allowed);
  check.advance(5s, true);
  check.add(0, Scope::cluster, 3 * allowed);
  check.advance(7s, false);
  EXPECT_NEAR(check.worst().factor, 3, 0.02);
  EXPECT_THAT(check.worst().story, HasSubstr("from 5.0 to 7.0 s, site a"));
  EXPECT_EQ(check.judged(), 4s);
}

TEST(Calm, ARunThatIsTooWideFails) {
  EXPECT_THAT(simulate(three_sites("expect = {calm_width_factor = 2}")).failures, IsEmpty());
  EXPECT_THAT(simulate(three_sites("expect = {calm_width_factor = 0.8}")).failures,
              ElementsAre(HasSubstr("calm_width_factor = 0.8")));
}

}  // namespace
}  // namespace sc::lab
