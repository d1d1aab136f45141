#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

TEST(Limits, ARebootedHostsFirstRefusalsBreakNoneUnlessItsServersAreDown) {
  const auto play = [](std::string_view other_fault) {
    const auto scenario = parse_scenario(fmt::format(R"(duration_s = 7
      site = [{{name = "a", servers = 3, hosts = 20}}]
      load = {{stamps_per_s = 20000}}
      limit = [{{scope = "cluster", sites = ["a"], ms = 5}}]
      fault = [{{at_s = 1, do = "kill", target = "hosts:10", reboot = true, for_s = 1}}, {}])",
                                                     other_fault),
                                         "a.toml");
    return simulate(scenario.value());
  };
  const Report calm = play("");
  EXPECT_EQ(calm.sites.at(0).series.at(2).max_of_all, INFINITY);
  EXPECT_THAT(calm.failures, testing::IsEmpty());
  EXPECT_THAT(play(R"({at_s = 1, do = "pause", target = "all-servers"})").failures,
              testing::ElementsAre(testing::HasSubstr("refused against 5.000 ms in a at 5 s")));
}

}  // namespace
}  // namespace sc::lab
