// How many servers are pinned, and what that costs.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

Scenario scenario_of(size_t sites, size_t servers, const std::string& more, double lan_ms = 0.5) {
  std::string text = more;
  for (size_t site = 0; site < sites; ++site) {
    text += fmt::format(
        "\n[[site]]\nname = 'z{0}'\nservers = {1}\nhosts = 2\n"
        "lan_delay_ms = {2}\nlan_jitter_ms = {2}",
        site, servers, lan_ms);
    for (size_t other = 0; other < site; ++other) {
      text += fmt::format("\n[[link]]\nbetween = ['z{}', 'z{}']\ndelay_ms = 2.5\njitter_ms = 0.5",
                          other, site);
    }
  }
  const auto scenario = parse_scenario(text, "anchors.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  return scenario.value();
}

// By the second from which a server's status lists so many.
std::map<double, ptrdiff_t> anchors_over_time(const Scenario& scenario) {
  std::stringstream trace;
  EXPECT_THAT(simulate(scenario, {.trace = &trace}).failures, testing::IsEmpty());
  std::map<double, ptrdiff_t> counts;
  for (std::string line; std::getline(trace, line);) {
    const size_t list = line.find(" anchors");
    if (list == std::string::npos || line.find(" steering ") == std::string::npos) continue;
    counts[line.starts_with('w') ? 0 : std::stod(line)] =
        std::ranges::count(line.substr(list + 1, line.find(';') - list - 1), ' ');
  }
  return counts;
}

TEST(Anchors, AreAddedAtOnceUnderLoadAndGoSlowlyAfterIt) {
  const auto counts = anchors_over_time(scenario_of(1, 6, R"(duration_s = 45
    fault = [{at_s = 2, do = "storm", target = "all-servers", requests_per_s = 36000, for_s = 1},
             {at_s = 4, do = "kill", target = "steerer", for_s = 0.3}])"));
  const auto at = [&](double second) { return std::prev(counts.upper_bound(second))->second; };
  EXPECT_EQ(at(2), 3);
  EXPECT_EQ(at(2.25), 5);  // all but the steerer
  EXPECT_EQ(at(12), 5);
  EXPECT_EQ(at(45), 3);
}

TEST(Anchors, StayFewOnAQuickLan) {
  const auto counts = anchors_over_time(scenario_of(1, 6, R"(duration_s = 4
    fault = [{at_s = 2, do = "storm", target = "all-servers", requests_per_s = 36000, for_s = 1}])",
                                                    0.02));
  EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, 3)));
}

// The second site is so far away that a pin of the cluster's is 50 ms wide.
TEST(Anchors, AreAddedOnceToABusySitesOwnScopeAndNotToTheClusters) {
  const auto scenario = parse_scenario(R"(duration_s = 3
    site = [{name = "busy", servers = 7, hosts = 2, lan_delay_ms = 0.2},
            {name = "far", servers = 3, hosts = 2}]
    link = [{between = ["busy", "far"], delay_ms = 100}]
    fault = [{at_s = 1, do = "storm", target = "site:busy", requests_per_s = 21000}])",
                                       "busy.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  EXPECT_THAT(anchors_over_time(*scenario),
              testing::Each(testing::Pair(testing::_, testing::Le(6))));
  std::stringstream trace;
  simulate(*scenario, {.trace = &trace});
  int appointed = 0;
  for (std::string line; std::getline(trace, line);)
    appointed += !line.starts_with('w') && line.find(" anchor of ") != std::string::npos ? 1 : 0;
  EXPECT_EQ(appointed, 3);  // all but the cluster's steerer
}

TEST(Anchors, FourTimesAsManyAreNearlyAsNarrowAndEachSendsNoMore) {
  const auto play = [](size_t each) {
    return simulate(scenario_of(
        3, each, fmt::format("duration_s = 4\nsettings = {{anchors_per_site = {}}}", each)));
  };
  const auto packets = [](const Report& report) {
    return std::ranges::find(report.costs, "control_packets_per_s", &Figure::name)->value;
  };
  const Report few = play(4);
  const Report many = play(16);
  // But for the frame's fragments, of which there are more.
  EXPECT_LT(packets(many), 4 * packets(few) * 1.5);
  for (size_t site = 0; site < 3; ++site)
    EXPECT_LT(many.sites[site].half_width.median, few.sites[site].half_width.median * 1.1);
}

}  // namespace
}  // namespace sc::lab
