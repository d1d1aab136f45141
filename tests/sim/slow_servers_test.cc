// A server that is slow costs nobody else anything.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

struct Outcome {
  Report report;
  size_t frames = 0;
  size_t appointments = 0;
};

Outcome play(int servers, const std::string& faults) {
  const auto scenario = parse_scenario(fmt::format(R"(duration_s = 20
    site = [{{name = "a", servers = 3, hosts = 4, lan_delay_ms = 0.2, lan_jitter_ms = 0.1}},
            {{name = "b", servers = 3, hosts = 4, lan_delay_ms = 0.2, lan_jitter_ms = 0.1}},
            {{name = "c", servers = {}, hosts = 0, lan_delay_ms = 0.2, lan_jitter_ms = 0.1}}]
    link = [{{between = ["a", "b"], delay_ms = 1}}, {{between = ["a", "c"], delay_ms = 2}},
            {{between = ["b", "c"], delay_ms = 2}}]
    clocks = {{drift_ppm = 100, pattern = "uniform", wall_error_ms = 1}}
    {})",
                                                   servers, faults),
                                       "slow.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  std::stringstream trace;
  Outcome outcome{simulate(scenario.value(), {.trace = &trace, .trace_every = 99ms})};
  for (std::string line; std::getline(trace, line);) {
    outcome.frames += line.find("committed") != std::string::npos ? 1 : 0;
    outcome.appointments += line.find("is now an anchor of c") != std::string::npos ? 1 : 0;
  }
  return outcome;
}

std::string lag(double delay_ms, double jitter_ms, std::string_view target = "anchor@c") {
  return fmt::format(
      R"(fault = [{{at_s = 1, do = "lag", target = "{}", delay_ms = {}, jitter_ms = {}}}])", target,
      delay_ms, jitter_ms);
}

// By the number of servers in its site.
class SlowServer : public testing::TestWithParam<int> {};

TEST_P(SlowServer, WidensNoOtherSiteAndHoldsUpNoFrame) {
  const Outcome calm = play(GetParam(), "");
  for (const std::string& fault : {lag(0.6, 4), lag(5, 0), lag(60, 0)}) {
    const Outcome slow = play(GetParam(), fault);
    EXPECT_GE(slow.frames, calm.frames * 98 / 100) << fault;
    for (const SiteIndex site : {0, 1}) {
      EXPECT_LT(slow.report.sites[site].half_width.median,
                calm.report.sites[site].half_width.median + 0.05)
          << fault;
      EXPECT_LT(slow.report.sites[site].half_width.max,
                calm.report.sites[site].half_width.max + 0.15)
          << fault;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Among, SlowServer, testing::Values(2, 3, 5));

TEST(SlowSite, CostsTheOthersLittle) {
  for (const int servers : {1, 3}) {
    const Report calm = play(servers, "").report;
    const Report slow = play(servers, lag(20, 1, "servers:100%@c")).report;
    for (const SiteIndex site : {0, 1})
      EXPECT_LT(slow.sites[site].half_width.max, calm.sites[site].half_width.max + 0.2) << servers;
  }
}

TEST(SlowAnchor, GivesWayToAQuickServerOnce) {
  const size_t founding = play(5, "").appointments;
  for (const std::string& fault : {lag(0.4, 0), lag(0.6, 4), lag(60, 0)})
    EXPECT_EQ(play(5, fault).appointments, founding + 1) << fault;
}

}  // namespace
}  // namespace sc::lab
