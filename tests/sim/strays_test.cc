// Hosts that start among strays, in a cluster so large that no directory names all of their seeds.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

// Sites a to k, and z, have two servers each. The servers of z lose all others, and the operator
// recovers them alone. The others go on steering, and their time falls behind.
constexpr std::string_view kTwoHistories = R"(
  duration_s = 12
  site = [{sites}]
  link = [{links}]
  load = {{stamps_per_s = 2000}}
  clocks = {{drift_ppm = 100}}
  fault = [
    {{at_s = 0, do = 'drift', target = 'site:z', ppm = 100}},
    {{at_s = 0, do = 'drift', target = 'nodes:{strays}', ppm = -100}},
    {{at_s = 0, do = 'kill', target = 'hosts:100%@a', reboot = true, for_s = 10.6}},
    {{at_s = 0.5, do = 'isolate', target = 'site:z', from = 'servers'}},
    {{at_s = 0.5, do = 'sever', target = 'hosts:100%@z', peers = 'nodes:{strays}'}},
    {{at_s = 1, do = 'recover', site = 'z'}},
    {{at_s = 9.5, do = 'pause', target = 'nodes:s1', for_s = 0.5}},
  ])";

TEST(Strays, ThatHaveJustHadATakeoverGiveNoTimeToHostsThatStart) {
  constexpr std::string_view kSites = "abcdefghijkz";
  std::string sites;
  std::string links;
  for (size_t n = 0; n < kSites.size(); ++n) {
    const int hosts = kSites[n] == 'a' || kSites[n] == 'z' ? 10 : 0;
    sites += fmt::format("{{name = '{}', servers = 2, hosts = {}}},", kSites[n], hosts);
    for (const char other : kSites.substr(n + 1))
      links += fmt::format("{{between = ['{}', '{}'], delay_ms = 0.5}},", kSites[n], other);
  }
  std::string strays = "s1";
  for (size_t n = 2; n <= 2 * (kSites.size() - 1); ++n) strays += fmt::format(",s{}", n);
  const auto scenario =
      parse_scenario(fmt::format(kTwoHistories, fmt::arg("sites", sites), fmt::arg("links", links),
                                 fmt::arg("strays", strays)),
                     "strays.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  const Report report = simulate(scenario.value(), {});
  // The servers' own checks fail, since two steerers commit frames. The hosts' reads must not.
  EXPECT_GT(report.epoch_violations, 0);
  EXPECT_EQ(report.order_violations, 0);
  EXPECT_GT(report.sites.front().series.at(11).max_of_all, 1) << "they read by way of z";
  EXPECT_LT(report.sites.front().series.at(11).max_of_all, 5);
}

}  // namespace
}  // namespace sc::lab
