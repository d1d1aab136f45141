// Each fault of a half-broken network has its effect on simulated nodes, and brings no wrong read.
// The effects are ones that no protocol could hide.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/draft.h"
#include "sim/simulation.h"

namespace sc::lab {
namespace {

// The host of site b, h2, has only the servers of site a to ask. A second without a sync adds
// 0.35 ms.
constexpr const char* kSites = R"(duration_s = 12
site = [{name = "a", servers = 3, hosts = 1}, {name = "b", hosts = 1}]
link = [{between = ["a", "b"], delay_ms = 0.1}]
)";

Report play(const std::string& text) {
  const Report report = simulate(parse_scenario(text, "test.toml").value());
  EXPECT_THAT(report.failures, testing::IsEmpty()) << text;
  return report;
}

double widest_ms(const Report& report, SiteIndex site, size_t second) {
  return report.sites.at(site).series.at(second).max_of_all;
}

// The half-width of h2 at the end of a fault of 8 s. That of h1 must not suffer, nor h2's
// afterwards.
double width_behind(const std::string& keys) {
  const Report report = play(
      fmt::format("{}fault = [{{at_s = 0, for_s = 8, target = 'nodes:h2', {}}}]", kSites, keys));
  EXPECT_LT(widest_ms(report, 0, 7), 0.5) << keys;
  EXPECT_LT(widest_ms(report, 1, 11), 0.5) << keys;
  return widest_ms(report, 1, 7);
}

TEST(PartialFaults, ASeverTakesAwayOnlyItsPeers) {
  EXPECT_LT(width_behind("do = 'sever', peers = 'nodes:s1'"), 0.6);
  for (const std::string direction : {"both", "in", "out"})
    EXPECT_GT(width_behind("do = 'sever', peers = 'servers:3', direction = '" + direction + "'"),
              2.5);
}

TEST(PartialFaults, FlowsTakeDeadAndLongerPaths) {
  EXPECT_GT(width_behind("do = 'paths', paths = 1000, dead = 999"), 2.5);
  EXPECT_GT(width_behind("do = 'paths', paths = 2, longer = 2, longer_ms = 4"), 2);
  EXPECT_LT(width_behind("do = 'paths', paths = 2, longer = 2, longer_ms = 0.01"), 0.5);
}

TEST(PartialFaults, AnMtuDropsOnlyLargerPackets) {
  EXPECT_GT(width_behind("do = 'mtu', bytes = 68"), 2.5);
  EXPECT_LT(width_behind("do = 'mtu', bytes = 1260"), 0.5);
}

TEST(PartialFaults, ACapDropsOnlyWhatExceedsIt) {
  EXPECT_GT(width_behind("do = 'cap', packets_per_s = 0.1, burst = 1"), 2.5);
  EXPECT_LT(width_behind("do = 'cap', packets_per_s = 1000"), 0.5);
}

TEST(PartialFaults, HostsBesideAServerThatOnlyVotesTakeTheTimeFromAfar) {
  const std::string sites = R"(duration_s = 5
    site = [{name = "a", servers = 3, hosts = 1}, {name = "voter", servers = 1, hosts = 1}]
    link = [{between = ["a", "voter"], delay_ms = 10}]
    load.scopes = true
  )";
  EXPECT_LT(widest_ms(play(sites), 1, 4), 6);
  EXPECT_GT(widest_ms(play(sites + "settings.unmasked_sites = []"), 1, 4), 10);
}

TEST(PartialFaults, AServerThatOnlyVotesMakesAMajority) {
  const std::string sites = R"(duration_s = 12
    site = [{name = "a", servers = 2, hosts = 1}, {name = "b", servers = 2}, {name = "v", servers = 1}]
    link = [{between = ["a", "b"], delay_ms = 0.1}, {between = ["a", "v"], delay_ms = 0.1},
            {between = ["b", "v"], delay_ms = 0.1}]
    settings.unmasked_sites = []
    fault = [{at_s = 0, do = "kill", target = "site:b"})";
  EXPECT_LT(widest_ms(play(sites + "]"), 0, 11), 0.6);
  EXPECT_GT(widest_ms(play(sites + ", {at_s = 0, do = 'kill', target = 'site:v'}]"), 0, 11), 2);
}

TEST(PartialFaults, TheSwarmDrawsSitesOfOneThatOnlyVoteAndOthersThatAreBelieved) {
  std::array<int, 2> by_kind{};
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const Scenario scenario = parse_scenario(draw_scenario(seed).text(), "drawn.toml").value();
    for (const Site& site : scenario.sites)
      by_kind.at(site.only_votes ? 1 : 0) += site.servers == 1 ? 1 : 0;
  }
  EXPECT_THAT(by_kind, testing::Each(testing::Gt(10)));
}

}  // namespace
}  // namespace sc::lab
