#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/parallel.h"
#include "sim/world.h"

namespace sc::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::string_view kSites = R"(
duration_s = 3
site = [{name = "a", servers = 3, hosts = 6, lan_duplicate_percent = 1},
        {name = "b", servers = 2, hosts = 6}, {name = "c", servers = 2, hosts = 6},
        {name = "d", hosts = 2}]
region = [{name = "ab", sites = ["a", "b"]}]
link = [{between = ["a", "b"], delay_ms = [0.6, 0.4], jitter_ms = 0.03, loss_percent = 1},
        {between = ["a", "c"], delay_ms = 4, replay_percent = 1},
        {between = ["b", "c"], delay_ms = 4}, {between = ["a", "d"], delay_ms = 1},
        {between = ["b", "d"], delay_ms = 2}, {between = ["c", "d"], delay_ms = 5}]
load = {stamps_per_s = 500, commit_wait_percent = 10, scopes = true}
)";
constexpr std::string_view kParallel = "machines = {packet_us = 10, parallel = true}\n";

Scenario scenario_with(std::string_view more, std::string_view machines = kParallel) {
  const auto scenario = parse_scenario(fmt::format("{}{}{}", kSites, machines, more), "a.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  return scenario.value_or(Scenario{});
}

// Fails unless the digest, the report and the trace are the same on each number of threads.
Report play_on_several_threads(const Scenario& scenario) {
  EXPECT_THAT(lookahead_of(scenario), Not(IsEmpty()));
  Report report;
  std::string first;
  for (const size_t threads : {1, 2, 4}) {
    Digest digest;
    std::ostringstream trace;
    report = simulate(scenario, {.trace = &trace, .digest = &digest, .threads = threads});
    const std::string all = digest.hex() + to_json(report) + trace.str();
    if (first.empty()) first = all;
    EXPECT_EQ(all, first) << threads;
  }
  return report;
}

TEST(Parallel, TheRunIsTheSameOnAnyNumberOfThreads) {
  const Report report = play_on_several_threads(scenario_with(R"(
    clocks = {drift_ppm = 100, pattern = "flip", wall_error_ms = 20}
    fault = [{at_s = 0.2, do = "kill", target = "steerer", for_s = 1},
             {at_s = 0.3, do = "kill", target = "hosts:4", reboot = true, for_s = 0.7},
             {at_s = 0.4, do = "link", between = ["a", "c"], delay_ms = 0.3, for_s = 1},
             {at_s = 0.5, do = "storm", target = "servers:2", requests_per_s = 500, for_s = 1},
             {at_s = 0.6, do = "lag", target = "site:b", delay_ms = 1, jitter_ms = 1, for_s = 1},
             {at_s = 1, do = "pause", target = "hosts:3", for_s = 0.5},
             {at_s = 1, do = "add-server", site = "c"},
             {at_s = 1.1, do = "rotate-keys"},
             {at_s = 2, do = "cut", between = ["b", "c"]}])"));
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_THAT(report.takeovers, Not(IsEmpty()));
  EXPECT_EQ(report.acknowledged_changes, 1U);
  EXPECT_NEAR(report.stamps_per_s, 500, 50);
  EXPECT_GT(report.commit_wait.median, 0);
}

TEST(Parallel, WrongSpansFailTheRunInTheSameWordsOnAnyNumberOfThreads) {
  const Report report =
      play_on_several_threads(scenario_with(R"(clocks = {drift_ppm = 900, pattern = "extremes"})"));
  EXPECT_THAT(report.failures, Contains(HasSubstr("time passes through all spans")));
  EXPECT_GT(report.order_violations, 0U);
}

TEST(Parallel, TheDigestCoversTheLastSite) {
  const auto digest_of = [](Duration lan_delay) {
    Scenario scenario = scenario_with("");
    scenario.duration = 100ms;
    scenario.sites.at(2).lan.delay = lan_delay;
    Digest digest;
    simulate(scenario, {.digest = &digest});
    return digest.hex();
  };
  EXPECT_NE(digest_of(50us), digest_of(50us + 1ns));
}

TEST(Parallel, SpansOfTwoSitesAreComparedWithinOneTick) {
  const Scenario scenario = scenario_with("");
  const SimOptions options;
  const auto excess_if_second_is_high_by = [&](Duration error) {
    World world(scenario, options);
    const auto serve = [&](NodeId server, RealTime at, Duration off) {
      world.agenda.post(world.agenda.lane_of_site(world.nodes[server].site), at, [=, &world] {
        const ClusterTime time{at + off};
        world.on_served(server, {.era = {.id = 1}}, {time, time});
      });
    };
    serve(0, 1ms, 0ns);
    serve(6, 2ms, error);
    world.agenda.post(kCommonLane, 10ms, [&] { world.close(); });
    world.agenda.step();
    return world.worst_excess;
  };
  EXPECT_EQ(excess_if_second_is_high_by(0ns), 0ns);
  EXPECT_EQ(excess_if_second_is_high_by(30ns), 30ns);
}

TEST(Parallel, GaugesChangeNothing) {
  Scenario scenario = scenario_with("limit = [{scope = 'site', sites = ['a'], ms = 0.001}]");
  scenario.duration = 1s;
  scenario.limits.at(0).to = 1;
  std::ostringstream lines;
  const std::string report = to_json(simulate(scenario, {.gauges = &lines, .threads = 4}));
  EXPECT_EQ(report, to_json(simulate(scenario)));
  EXPECT_THAT(lines.str(), HasSubstr(R"("site":"a","hosts":6,"ready":6)"));
  EXPECT_THAT(lines.str(), HasSubstr(R"("too_wide":6)"));
}

TEST(Parallel, OnlyALargeScenarioIsParallelUnasked) {
  Scenario scenario = scenario_with("", "");
  EXPECT_THAT(lookahead_of(scenario), IsEmpty());
  scenario.sites.at(0).hosts = 100'000;
  EXPECT_THAT(lookahead_of(scenario), Not(IsEmpty()));
  scenario.machines.parallel = false;
  EXPECT_THAT(lookahead_of(scenario), IsEmpty());
}

TEST(Parallel, WhatLanesCannotPlayIsPlayedOnOneAndNoted) {
  for (const char* more : {
           "expect = {leeway = true}",
           "utc = {references = ['s1']}",
           "fault = [{at_s = 1, do = 'cap', target = 'servers:1', packets_per_s = 100}]",
           "fault = [{at_s = 1, do = 'freeze', target = 'hosts:1', for_s = 1}]",
           "fault = [{at_s = 1, do = 'jump', target = 'hosts:1', clock = 'all', by_ms = 5}]",
           "fault = [{at_s = 1, do = 'drift', target = 'hosts:1', ppm = 5000}]",
           "fault = [{at_s = 1, do = 'link', between = ['a', 'c'], delay_ms = [4, 0]}]",
       }) {
    EXPECT_THAT(lookahead_of(scenario_with(more)), IsEmpty()) << more;
  }
  Scenario scenario = scenario_with("expect = {leeway = true}");
  scenario.duration = 100ms;
  EXPECT_THAT(simulate(scenario, {.threads = 4}).notes,
              ElementsAre("the sites played on one thread, because of the leeway"));
}

}  // namespace
}  // namespace sc::lab
