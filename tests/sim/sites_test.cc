// Sites that come, go or are wrongly described, from New Jersey to Chicago.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::IsEmpty;

constexpr SiteIndex kNear = 1;
constexpr SiteIndex kFar = 2;

Report play(int far_servers, const std::string& more, double far_floor_ms = 0) {
  const auto scenario = parse_scenario(fmt::format(R"(duration_s = 45
    site = [{{name = "home", servers = 3, hosts = 5}}, {{name = "near", servers = 3, hosts = 5}},
            {{name = "far", servers = {}, hosts = 20}}]
    link = [{{between = ["home", "near"], delay_ms = [0.55, 0.45], jitter_ms = 0.1}},
            {{between = ["home", "far"], delay_ms = [7.8, 7.2], jitter_ms = 0.1, floor_ms = {}}},
            {{between = ["near", "far"], delay_ms = [7.3, 7.7], jitter_ms = 0.1}}]
    clocks = {{drift_ppm = 100, pattern = "flip", wall_error_ms = 50}}
    {})",
                                                   far_servers, far_floor_ms, more),
                                       "sites.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  return simulate(scenario.value());
}

double widest_ms(const Report& report, SiteIndex site, size_t second) {
  return report.sites.at(site).series.at(second).max_of_all;
}

// Only the far site's hosts pay for the way to other servers, until 3 s after their own are back.
void expect_narrow_but_for_outage(const Report& report, size_t from_s, size_t until_s) {
  EXPECT_THAT(report.failures, IsEmpty());
  for (SiteIndex site = 0; site < report.sites.size(); ++site) {
    for (size_t second = 0; second < report.sites[site].series.size(); ++second) {
      if (site == kFar && second >= from_s && second < until_s + 3) continue;
      EXPECT_LE(widest_ms(report, site, second), 5) << site << " at " << second;
    }
  }
  EXPECT_GT(report.sites.at(kFar).series.at(until_s - 1).max, 5);
}

TEST(Sites, AFarSiteWhoseServersAllRebootIsSoonBack) {
  expect_narrow_but_for_outage(play(3, R"(
    fault = [{at_s = 5, do = "kill", target = "servers:3@far", reboot = true, for_s = 10}]
    expect = {max_recovery_s = 3, max_half_width_ms = 11.5, settled = true})"),
                               5, 15);
  expect_narrow_but_for_outage(
      simulate(
          load_scenario(SOURCE_DIR "/tests/sim/faults/handbacks/site-servers-reboot.toml").value()),
      5, 25);
}

TEST(Sites, LosingTheOnlyAnchorSiteLeavesTheOthersAsTheyWere) {
  const Report report = play(3, R"(
    settings = {anchor_sites = ["home"]}
    fault = [{at_s = 5, do = "isolate", target = "site:home", for_s = 30}]
    expect = {settled = true})");
  EXPECT_THAT(report.failures, IsEmpty());
  for (const SiteIndex site : {kNear, kFar})
    EXPECT_LT(report.sites[site].half_width.max, widest_ms(report, site, 4) + 0.5) << site;
}

TEST(Sites, ASiteThatGainsServersSharesItsDistance) {
  const Report report = play(0, R"(
    fault = [{at_s = 3, do = "add-server", site = "far", every_s = 0.5, until_s = 4}]
    expect = {settled = true, final_half_width_ms = 5})");
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_EQ(report.acknowledged_changes, 3U);
  EXPECT_GT(widest_ms(report, kFar, 2), 7.5);
}

TEST(Sites, ASiteThatLosesItsServersNoLongerWidensTheOthers) {
  const Report report = play(3, R"(
    fault = [{at_s = 3, do = "remove-server", target = "servers:3@far"}]
    expect = {settled = true, final_half_width_ms = 8.5})");
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_GT(widest_ms(report, kNear, 2), 3);
  EXPECT_LT(widest_ms(report, kNear, 44), 1);
}

TEST(Sites, AFloorAboveTheDelayRaisesAnAlarmAndIsNotUsed) {
  const Report report = play(3, "expect = {settled = true, max_half_width_ms = 5}", 9);
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_GT(report.alarms, 0U);
}

}  // namespace
}  // namespace sc::lab
