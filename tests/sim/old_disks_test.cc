// Whole rosters that reboot on disks which have gone back.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

// The founders are in site a, and newcomers in site b.
Report play(int founders, const std::string& faults, uint64_t seed) {
  const std::string text = fmt::format(R"(duration_s = 24
    seed = {}
    site = [{{name = "a", servers = {}, hosts = 4}}, {{name = "b", servers = 0, hosts = 4}}]
    link = [{{between = ["a", "b"], delay_ms = 2}}]
    clocks = {{drift_ppm = 100, wall_error_ms = 50000}}
    load = {{stamps_per_s = 200}}
    expect = {{settled = true}}
    fault = [{}])",
                                       seed, founders, faults);
  return simulate(parse_scenario(text, "test.toml").value(), {});
}

std::string restore(int founders, std::string_view more = "") {
  return fmt::format(
      "{{at_s = 4, do = 'kill', target = 'servers:{}@a', for_s = 1, disk = 'old', reboot = "
      "true{}}}",
      founders, more);
}

TEST(OldDisks, OfAllFoundersNeverSteerAndLoseNoChange) {
  for (int founders = 1; founders <= 4; ++founders) {
    const std::string all = fmt::format("servers:{}@a", founders);
    for (const std::string& isolated : {std::string{}, all, std::string{"site:a"}}) {
      std::string faults = "{at_s = 1, do = 'add-server', site = 'b'},";
      if (founders % 2 == 1) faults += "{at_s = 2, do = 'add-server', site = 'b'},";
      if (!isolated.empty()) {
        faults += fmt::format("{{at_s = 4, do = 'isolate', target = '{}', for_s = 9}},", isolated);
      }
      const Report report = play(founders, faults + restore(founders), founders);
      EXPECT_THAT(report.failures, testing::IsEmpty()) << faults;
      EXPECT_EQ(report.takeovers.size(), 1) << faults;
    }
  }
}

TEST(OldDisks, OfAServerThatKeptItsTimeWaitForNoHost) {
  const Report report =
      play(1, R"({at_s = 1, do = 'kill', target = 'steerer', for_s = 1, reboot = true},
    {at_s = 6, do = 'kill', target = 'steerer', for_s = 1, disk = 'old'})",
           1);
  EXPECT_THAT(report.failures, testing::IsEmpty());
  ASSERT_EQ(report.takeovers.size(), 2);
  EXPECT_LT(report.takeovers[1].at, 8s);
}

TEST(OldDisks, ThatComeBackAgainAndAgainOnlyRaiseTheEpoch) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const int founders = 1 + static_cast<int>(seed % 4);
    const Report report = play(
        founders,
        restore(founders, ", every_s = 4, until_s = 17") +
            ", {at_s = 7, do = 'jump', target = 'all-servers', clock = 'wall', by_ms = -3600000}",
        seed);
    EXPECT_THAT(report.failures, testing::IsEmpty()) << seed;
    EXPECT_GE(report.takeovers.size(), 4) << seed;
  }
}

}  // namespace
}  // namespace sc::lab
