#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "sim/simulation.h"
#include "sim/swarm.h"

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// Its limits are a target, which the protocol does not reach yet.
constexpr std::string_view kBenchmark = SOURCE_DIR "/scenarios/global.toml";

std::vector<std::string> scenario_files() {
  std::vector<std::string> files;
  for (const char* folder : {SOURCE_DIR "/scenarios", SOURCE_DIR "/tests/sim/faults",
                             SOURCE_DIR "/tests/sim/regressions"}) {
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
      if (file.path().extension() == ".toml" && file.path() != kBenchmark)
        files.push_back(file.path());
    }
  }
  std::ranges::sort(files);
  return files;
}

std::string name_of_file(const testing::TestParamInfo<std::string>& file) {
  std::string name = std::filesystem::path(file.param).stem();
  std::ranges::replace(name, '-', '_');
  return name;
}

using ScenarioFile = testing::TestWithParam<std::string>;

// With few stamps, and few hosts where the file has thousands. Two files set their narrowest limits
// for real loopback, which is quicker than their simulated LAN.
TEST_P(ScenarioFile, Passes) {
  auto scenario = load_scenario(GetParam());
  ASSERT_TRUE(scenario) << scenario.error();
  scenario = thinned(*scenario);
  if (scenario->name == "one-site") {
    scenario->expect.median_half_width = 115us;
    scenario->expect.headline_half_width = 230us;
  }
  if (scenario->name == "harrowgate-scopes") {
    scenario->expect.site_headline_half_width = 260us;
    scenario->expect.region_headline_half_width = 550us;
  }
  const Report report = simulate(*scenario);
  EXPECT_TRUE(report.passed()) << to_text(report);
}

INSTANTIATE_TEST_SUITE_P(Simulated, ScenarioFile, testing::ValuesIn(scenario_files()),
                         name_of_file);

// The judge excuses a frozen host while the servers are wide, so this says that they must narrow.
TEST(Scenarios, ChallengedHostsStillOutvoteFrozenOnes) {
  const auto scenario =
      load_scenario(SOURCE_DIR "/tests/cases/windows/challenge-widens-sound-hosts.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  const Exposure exposure = simulate(*scenario).exposure;
  EXPECT_EQ(exposure.hosts_reported, 2);
  EXPECT_LT(exposure.longest, 5s);
}

// At about one seed in three the jump also restarts the two servers' link, which must cost no time.
TEST(Scenarios, AJumpOfOneOfTwoServersIsNamedInTimeWheneverItComes) {
  auto scenario = load_scenario(
      SOURCE_DIR "/tests/sim/faults/liars/one-of-two-servers-jumps-as-hosts-reboot.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  for (scenario->seed = 2; scenario->seed <= 8; ++scenario->seed)
    EXPECT_THAT(simulate(*scenario).failures, IsEmpty()) << scenario->seed;
}

// All servers reboot, and nearly all of a site's hosts lose 5 ms, which far hosts are too wide to
// show. Host h1 is the yardstick: its agent is stopped.
struct NearFreeze {
  int near = 0;
  int frozen = 0;
  int servers = 0;
  int far_servers = 0;
};

using NearlyAllNearHostsFreeze = testing::TestWithParam<NearFreeze>;

// No server can tell which side is wrong. So the sound hosts are challenged too, which the judge
// holds against the run.
TEST_P(NearlyAllNearHostsFreeze, AndBothSidesAreCovered) {
  const auto [near, frozen, servers, far_servers] = GetParam();
  std::string targets = "h2";
  for (int host = 3; host < 2 + frozen; ++host) targets += fmt::format(",h{}", host);
  const auto scenario = parse_scenario(fmt::format(R"(
duration_s = 7
site = [{{ name = "a", servers = {}, hosts = {} }}, {{ name = "b", servers = {}, hosts = {} }}]
link = [{{ between = ["a", "b"], delay_ms = 20 }}]
load = {{ stamps_per_s = 200, scopes = true }}
fault = [
  {{ at_s = 1, do = "kill", target = "nodes:h1" }},
  {{ at_s = 2, do = "kill", target = "all-servers", reboot = true, for_s = 0.5 }},
  {{ at_s = 2.3, do = "jump", target = "nodes:{}", clock = "all", by_ms = -5 }},
])",
                                                   servers, near + 1, far_servers, near, targets),
                                       "near-freeze.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  const Report report = simulate(*scenario);
  EXPECT_THAT(report.failures, testing::Each(testing::AnyOf(StartsWith("growth_violations"),
                                                            StartsWith("a sound host reported"))));
  if (frozen == near - 1) return;  // a lone host puts no other in doubt
  EXPECT_GE(report.exposure.hosts_reported, frozen);
  EXPECT_LT(report.exposure.longest, 3s);
}

INSTANTIATE_TEST_SUITE_P(
    Simulated, NearlyAllNearHostsFreeze,
    testing::Values(NearFreeze{.near = 7, .frozen = 5, .servers = 3},
                    NearFreeze{.near = 7, .frozen = 6, .servers = 3},
                    NearFreeze{.near = 7, .frozen = 5, .servers = 3, .far_servers = 3},
                    NearFreeze{.near = 99, .frozen = 85, .servers = 8, .far_servers = 8}));

// Three of four near hosts gain 3 ms. The sound one is challenged by the first server to count, and
// must still dissent at those that count later: at ones that are no anchors, or were down longer.
TEST(Scenarios, AChallengeDoesNotSilenceTheOneSoundHost) {
  for (const char* servers :
       {R"({ at_s = 2, do = "kill", target = "all-servers", reboot = true, for_s = 1.187 })",
        R"({ at_s = 2, do = "kill", target = "nodes:s1,s2", reboot = true, for_s = 0.5 },
           { at_s = 2, do = "kill", target = "nodes:s3,s4,s5", reboot = true, for_s = 3 })"}) {
    auto scenario = parse_scenario(fmt::format(R"(
duration_s = 12
site = [{{ name = "a", servers = 5, hosts = 4 }}, {{ name = "b", servers = 0, hosts = 6 }}]
link = [{{ between = ["a", "b"], delay_ms = 20 }}]
load = {{ stamps_per_s = 200, scopes = true }}
fault = [{}, {{ at_s = 2.3, do = "jump", target = "nodes:h1,h2,h3", clock = "all", by_ms = 3 }}])",
                                               servers),
                                   "lone-dissenter.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    for (scenario->seed = 1; scenario->seed <= 6; ++scenario->seed) {
      EXPECT_THAT(simulate(*scenario).failures,
                  testing::Each(testing::AnyOf(StartsWith("growth_violations"),
                                               StartsWith("a sound host reported"))));
    }
  }
}

// The same while site a reads by a lease. Its sound host h6 is not heard, and checks the result.
// The jumped hosts are stopped before their own reads count against the run.
TEST(Scenarios, NorInTheVoteOnLeasedSpans) {
  for (const double s3_down_s : {0.3, 2.5}) {
    const auto scenario = parse_scenario(fmt::format(R"(
duration_s = 24
site = [{{ name = "a", servers = 3, hosts = 6 }}, {{ name = "b", servers = 4, hosts = 8 }}]
link = [{{ between = ["a", "b"], delay_ms = 5, jitter_ms = 0.02 }}]
load = {{ stamps_per_s = 200, scopes = true }}
fault = [
  {{ at_s = 1, do = "isolate", target = "site:a", for_s = 14.15 }},
  {{ at_s = 14.85, do = "isolate", target = "nodes:h6" }},
  {{ at_s = 14.85, do = "kill", target = "nodes:s1,s2,s4,s5,s6,s7", reboot = true, for_s = 0.3 }},
  {{ at_s = 14.85, do = "kill", target = "nodes:s3", reboot = true, for_s = {} }},
  {{ at_s = 15.08, do = "jump", target = "nodes:h1,h2,h3,h4", clock = "all", by_ms = -12 }},
  {{ at_s = 19.7, do = "kill", target = "nodes:h1,h2,h3,h4" }},
])",
                                                     s3_down_s),
                                         "leased-dissenter.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    EXPECT_THAT(simulate(*scenario).failures,
                testing::Each(testing::AnyOf(StartsWith("growth_violations"),
                                             StartsWith("a sound host reported"))))
        << "s3 is down for " << s3_down_s << " s";
  }
}

using LeasedDissent = testing::TestWithParam<const char*>;

TEST_P(LeasedDissent, IsHeldByEveryServer) {
  const auto scenario =
      load_scenario(fmt::format(SOURCE_DIR "/tests/sim/dissent/{}.toml", GetParam()));
  ASSERT_TRUE(scenario) << scenario.error();
  EXPECT_THAT(simulate(*scenario).failures,
              testing::Each(testing::AnyOf(StartsWith("growth_violations"),
                                           StartsWith("a sound host reported"))));
}

INSTANTIATE_TEST_SUITE_P(Scenarios, LeasedDissent,
                         testing::Values("dissenter-has-no-span-yet",
                                         "leased-news-comes-before-a-later-count",
                                         "cluster-vote-is-replaced-first", "dissenter-has-no-lease",
                                         "dissenter-has-only-its-sites-time",
                                         "dissenters-leases-have-lapsed"));

// All servers reboot, and most hosts of site a jump alike. Sound ones there are challenged.
TEST(Scenarios, NearHostsThatJumpedAlikeLoseWheneverTheirServersReturn) {
  constexpr const char* kNine = R"(target = "nodes:h1,h2,h3,h4,h5,h6,h7,h8,h9", by_ms = -7)";
  constexpr const char* kThree = R"(target = "nodes:h1,h2,h3", by_ms = 3)";
  for (const auto& [hosts, jump, down_s] : {std::tuple{12, kNine, 4}, std::tuple{4, kThree, 2}}) {
    auto scenario = parse_scenario(fmt::format(R"(
duration_s = {}
site = [{{ name = "a", servers = 3, hosts = {} }}, {{ name = "b", servers = 3, hosts = {} }}]
link = [{{ between = ["a", "b"], delay_ms = 8 }}]
load = {{ stamps_per_s = 200, scopes = true }}
fault = [
  {{ at_s = 2, do = "kill", target = "servers:100%@b", reboot = true, for_s = 0.5 }},
  {{ at_s = 2, do = "kill", target = "servers:100%@a", reboot = true, for_s = {} }},
  {{ at_s = 2.3, do = "jump", clock = "all", {} }},
])",
                                               down_s + 7, hosts, hosts + 6, down_s, jump),
                                   "late-site.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    for (scenario->seed = 1; scenario->seed <= 3; ++scenario->seed) {
      EXPECT_THAT(simulate(*scenario).failures,
                  testing::Each(testing::AnyOf(StartsWith("growth_violations"),
                                               StartsWith("a sound host reported"))))
          << hosts << " hosts";
    }
  }
}

// The leeway passes these whether or not the servers wait, so this says that they must.
TEST(Scenarios, ServersWaitWhereTooFewHostsHaveTheTime) {
  for (const char* name :
       {"handbacks/hosts-walls-step-as-servers-reboot", "handbacks/one-far-host-has-the-time",
        "handbacks/one-host-against-a-jumped-steerer", "steps/whole-site-steps-its-walls"}) {
    const auto scenario = load_scenario(fmt::format(SOURCE_DIR "/tests/sim/faults/{}.toml", name));
    ASSERT_TRUE(scenario) << scenario.error();
    const std::vector<Figure> costs = simulate(*scenario).costs;
    const auto helps = std::ranges::find(costs, "operators_helps", &Figure::name);
    ASSERT_NE(helps, costs.end());
    EXPECT_GE(helps->value, 1) << name;
  }
}

TEST(Swarm, DrawsOnlyValidScenariosAndEveryKindOfFault) {
  std::set<Action> actions;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    const auto scenario = parse_scenario(draw_scenario(seed).text(), "drawn.toml");
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error();
    for (const Fault& fault : scenario->faults) actions.insert(fault.action);
  }
  EXPECT_EQ(actions.size(), static_cast<size_t>(Action::recover) + 1);
}

TEST(Swarm, DrawsOverFourFaultsASeed) {
  for (uint64_t first = 1; first <= 700; first += 50) {
    size_t faults = 0;
    for (uint64_t seed = first; seed < first + 50; ++seed)
      faults += draw_scenario(seed).faults.size();
    EXPECT_GT(faults, 200U) << "from seed " << first;
  }
}

using Seeds = testing::TestWithParam<uint64_t>;

// By seed, the start of the one failure that an open bug causes.
const std::map<uint64_t, std::string_view> kOpenSeeds{
    {18, "reads refused with no fault in force"},  // scope-waits-for-its-floor-in-a-new-era
};

TEST_P(Seeds, FailOnlyByOpenBugs) {
  const uint64_t seed = GetParam();
  SwarmResult result = run_swarm({.first = seed, .seeds = 1});
  if (const auto open = kOpenSeeds.find(seed); open != kOpenSeeds.end()) {
    EXPECT_THAT(result.failures[seed], ElementsAre(StartsWith(open->second)));
  } else {
    EXPECT_THAT(result.failures, IsEmpty());
  }
  EXPECT_GT(result.counts["faults"], 0U);
}

// Each seed is a test of its own, because a few take a hundred times as long as the rest.
INSTANTIATE_TEST_SUITE_P(Swarm, Seeds, testing::Range<uint64_t>(1, 701),
                         [](const auto& seed) { return fmt::format("seed_{}", seed.param); });

using Jumps = testing::TestWithParam<uint64_t>;

TEST_P(Jumps, LeaveNoListThatProvesAFalseOrder) {
  const Report report =
      simulate(parse_scenario(draw_jumps(GetParam()).text(), "drawn.toml").value());
  EXPECT_THAT(report.failures, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Swarm, Jumps, testing::Range<uint64_t>(1, 41),
                         [](const auto& seed) { return fmt::format("seed_{}", seed.param); });

}  // namespace
}  // namespace sc::lab
