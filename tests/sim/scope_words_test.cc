#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

TEST(ScopeWords, AFalseWordThatNoHostSurvivedDoesNoHarm) {
  for (const DiskFate disk : {DiskFate::kept, DiskFate::empty}) {
    Scenario scenario =
        load_scenario(SOURCE_DIR
                      "/tests/sim/faults/scopes/site-vouched-for-after-losing-power.toml")
            .value();
    scenario.faults[0].target = {
        .kind = Target::Kind::nodes, .servers = {1, 2, 3}, .hosts = {1, 2, 3}};
    scenario.faults[0].disk = disk;
    scenario.faults[1].word = Word::hosts_gone_walls_right;
    const Report report = simulate(scenario);
    EXPECT_GT(report.reads_checked, 0U);
    EXPECT_EQ(report.order_violations, 0U);
    EXPECT_EQ(report.growth_violations, 0U);
    EXPECT_EQ(report.overwide_reads, 0U);
    EXPECT_EQ(report.epoch_violations, 0U);
  }
}

TEST(ScopeWords, AWordForTwoHostsThatDisagreeDoesNoHarm) {
  const Report report = simulate(parse_scenario(R"(
    duration_s = 12
    site = [{name = "a", servers = 3, hosts = 2}, {name = "b", servers = 4, hosts = 1}]
    link = [{between = ["a", "b"], delay_ms = 1}]
    load = {stamps_per_s = 50, scopes = true}
    fault = [
      {at_s = 1, do = "cut", between = ["a", "b"]},
      {at_s = 2, do = "kill", target = "nodes:s1,s2,s3", reboot = true, for_s = 1},
      {at_s = 2.5, do = "jump", target = "nodes:h1", clock = "all", by_ms = 50},
      {at_s = 7, do = "recover", scope = "site:a", site = "a", trust_hosts = true},
    ])",
                                                "two-hosts.toml")
                                     .value());
  EXPECT_GT(report.reads_checked, 0U);
  EXPECT_EQ(report.order_violations, 0U);
}

TEST(ScopeWords, ASiteResumesInOrderWithOneServerThatKeptItsTime) {
  for (const DiskFate disk : {DiskFate::kept, DiskFate::empty}) {
    Scenario scenario =
        load_scenario(SOURCE_DIR "/tests/sim/faults/scopes/one-host-vouched-for.toml").value();
    Fault restart = scenario.faults[0];
    restart.target = {.kind = Target::Kind::nodes, .servers = {3}};
    restart.reboot = false;
    restart.disk = DiskFate::kept;
    scenario.faults[0].disk = disk;
    scenario.faults[0].target = {
        .kind = Target::Kind::nodes, .servers = {1, 2}, .hosts = {1, 2, 3, 4}};
    scenario.faults[1].word = Word::hosts_gone_walls_right;
    scenario.faults.insert(scenario.faults.begin(), restart);
    const Report report = simulate(scenario);
    EXPECT_TRUE(report.passed()) << to_text(report);
  }
}

// The restored servers steer the region as it once was, which the judge rightly reports.
TEST(Strays, GiveNoRegionWhoseServersHaveChangedSince) {
  const Report report = simulate(parse_scenario(R"(
    duration_s = 110
    settings = {feature_level = 4}
    site = [{name = "a", servers = 3, hosts = 3}, {name = "b", servers = 4, hosts = 2}]
    link = [{between = ["a", "b"], delay_ms = 0.3}]
    region = [{name = "r", sites = ["a"]}]
    clocks = {drift_ppm = 100, pattern = "extremes", wall_error_ms = 100}
    load = {stamps_per_s = 300, scopes = true}
    fault = [
      {at_s = 2, do = "regions", region = [{name = "r", sites = ["a", "b"]}]},
      {at_s = 10, do = "cut", between = ["a", "b"]},
      {at_s = 12, do = "kill", target = "nodes:s1,s2,s3", reboot = true, disk = "old", for_s = 1},
    ])",
                                                "stale-region.toml")
                                     .value());
  EXPECT_GT(report.reads_checked, 0U);
  EXPECT_EQ(report.order_violations, 0U);
}

}  // namespace
}  // namespace sc::lab
