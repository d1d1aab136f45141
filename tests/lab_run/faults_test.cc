// Each fault has its effect on real processes. The effects are ones that load can't bring about,
// or hide: they follow from the drift bound, or from who steers.

#include <gmock/gmock.h>

#include "lab.h"
#include "support/late.h"

namespace sc::lab {
namespace {

std::string site(std::string_view name, int servers, int hosts) {
  return fmt::format("[[site]]\nname = \"{}\"\nservers = {}\nhosts = {}\n", name, servers, hosts);
}

std::string link(std::string_view a, std::string_view b, double delay_ms) {
  return fmt::format("[[link]]\nbetween = [\"{0}\", \"{1}\"]\ndelay_ms = [{2}, {2}]\n", a, b,
                     delay_ms);
}

std::string fault(double at_s, std::string_view action, std::string_view rest) {
  return fmt::format("[[fault]]\nat_s = {}\ndo = \"{}\"\n{}\n", at_s, action, rest);
}

// At this drift bound, 2.1%, a second without a sync dwarfs any delay that load adds.
constexpr const char* kFastDrift =
    "[settings]\noscillator_ppm = 6000\nslew_ppm = 9000\npoll_ms = 50\n";

class HostFaults : public Lab, public testing::WithParamInterface<const char*> {};

TEST_P(HostFaults, StopAHostFromSyncingUntilTheyEnd) {
  const std::vector<std::array<const char*, 3>> faults{{"killed", "kill", ""},
                                                       {"paused", "pause", ""},
                                                       {"both", "isolate", ""},
                                                       {"deaf", "isolate", "direction = \"in\""},
                                                       {"mute", "isolate", "direction = \"out\""}};
  std::string scenario = std::string("duration_s = 6\n") + kFastDrift + site("spared", 1, 1);
  std::vector<const char*> sites{"spared"};
  for (const auto& [name, action, keys] : faults) {
    scenario += site(name, 1, 1);
    for (const char* other : sites) scenario += link(name, other, 0.1);
    sites.push_back(name);
    scenario += fault(0, action, fmt::format("target = \"hosts:1@{}\"\nfor_s = 4\n{}", name, keys));
  }
  ASSERT_EQ(run(scenario, {"--hosts-per-process", GetParam()}), 0) << output();
  for (const auto& [name, action, keys] : faults) {
    EXPECT_GT(figure(fmt::format("/sites/{}/series/max_of_all/3", name)), 70) << name;
    EXPECT_LT(figure(fmt::format("/sites/{}/series/max_of_all/5", name)), 50) << kLate << name;
  }
  EXPECT_LT(figure("/sites/spared/series/max_of_all/3"), 50) << kLate;
  EXPECT_EQ(figure("/processes"), GetParam() == std::string("1") ? 12 : 8);
}

INSTANTIATE_TEST_SUITE_P(HostsPerProcess, HostFaults, testing::Values("1", "3"));

TEST_F(Lab, EachFaultOfTheSteererBringsATakeover) {
  const std::string steerer = "target = \"steerer\"\nfor_s = 1.9\n";
  ASSERT_EQ(run("duration_s = 10\n" + site("a", 5, 4) + fault(0, "kill", steerer) +
                fault(2, "pause", steerer) + fault(4, "isolate", steerer) +
                fault(6, "isolate", steerer + "direction = \"in\"") +
                fault(8, "isolate", steerer + "direction = \"out\"")),
            0)
      << output();
  ASSERT_EQ(report["faults"].size(), 5);
  for (const auto& struck : report["faults"]) {
    const auto during = [&](const auto& takeover) {
      return takeover["at_s"] > struck["at_s"] && takeover["at_s"] < struck["end_s"];
    };
    EXPECT_TRUE(
        std::any_of(report["takeover_events"].begin(), report["takeover_events"].end(), during))
        << struck << output();
  }
}

TEST_F(Lab, ASiteWithoutServersFeelsEachChangeOfItsLink) {
  const std::string between = "between = [\"a\", \"b\"]\n";
  ASSERT_EQ(run(std::string("duration_s = 7\n") + kFastDrift + site("a", 3, 2) + site("b", 0, 2) +
                link("a", "b", 20) + fault(1, "link", between + "delay_ms = [40, 40]") +
                fault(3, "cut", between + "one_way = true")),
            0)
      << output();
  EXPECT_GT(figure("/sites/b/series/median/0"), 20);
  EXPECT_GT(figure("/sites/b/series/median/2"), 40);
  EXPECT_GT(figure("/sites/b/series/max_of_all/6"), 105);
  EXPECT_LT(figure("/sites/a/series/median/6"), 20) << kLate;
  EXPECT_GT(figure("/costs/wan_host_packets_per_s"), 0);
}

// Half of the least round trip is a floor under any honest width, however quiet the machine is.
TEST_F(Lab, HostsMeetTheirOwnSitesDelayJitterAndFaults) {
  const std::string scenario = std::string("duration_s = 4\n") + kFastDrift + site("a", 3, 2);
  ASSERT_EQ(run(scenario + "lan_delay_ms = 20\n" + fault(0, "isolate", "target = \"hosts:1\"")), 0)
      << output();
  EXPECT_GT(figure("/half_width_ms/median"), 20);
  EXPECT_GT(figure("/sites/a/series/max_of_all/3"), 90);
  ASSERT_EQ(run(scenario + "lan_jitter_ms = 20\n"), 0) << output();
  EXPECT_GT(figure("/costs/host_hop_us"), 1000);
  ASSERT_EQ(run(scenario), 0) << output();
  EXPECT_EQ(figure("/costs/wan_host_packets_per_s"), 0) << "a quick site is left to loopback";
}

// A hop is half of a round trip, and less where the host keeps the best edges of several.
TEST_F(Lab, TheEndpointsCanImposeASitesDelayJitterAndFaults) {
  const std::string scenario = std::string("duration_s = 4\n") + kFastDrift + site("a", 3, 2);
  const std::vector<std::string> flags{"--lans", "endpoints"};
  const std::string slow = "lan_delay_ms = 20\nlan_jitter_ms = 20\n";
  ASSERT_EQ(run(scenario + slow + fault(0, "isolate", "target = \"hosts:1\""), flags), 0)
      << output();
  EXPECT_GT(figure("/costs/host_hop_us"), 21'000);
  EXPECT_GT(figure("/sites/a/series/max_of_all/3"), 90);
  EXPECT_EQ(figure("/costs/wan_host_packets_per_s"), 0);
  EXPECT_EQ(run(scenario + slow + "lan_duplicate_percent = 1\n", flags), 2);
  EXPECT_THAT(output(), testing::HasSubstr("only the relay can play the duplicates"));
}

// The far site costs the cluster's scope 10 ms, which no load can take away.
TEST_F(Lab, HostsStampAndWaitInEveryScopeThatTheyHave) {
  ASSERT_EQ(run("duration_s = 3\n" + site("a", 3, 2) + site("b", 3, 2) + site("far", 3, 2) +
                site("bare", 0, 1) + link("a", "b", 4) + link("a", "far", 20) +
                link("b", "far", 20) + link("a", "bare", 1) + link("b", "bare", 5) +
                link("far", "bare", 20) + "[[region]]\nname = \"near\"\nsites = [\"a\", \"b\"]\n" +
                "[load]\nstamps_per_s = 2000\ncommit_wait_percent = 10\nscopes = true\n"),
            0)
      << output();
  const double cluster = figure("/half_width_ms/median");
  const double region = figure("/scopes/region/half_width_ms/median");
  EXPECT_LT(figure("/scopes/site/half_width_ms/median"), region) << kLate;
  EXPECT_LT(region, cluster) << kLate;
  EXPECT_LT(figure("/scopes/site/commit_wait_ms/median"), figure("/commit_wait_ms/median"))
      << kLate;
  EXPECT_GT(figure("/scopes/region/commit_wait_ms/median"), region);
  EXPECT_EQ(report["scopes"]["region"]["sites"].size(), 2);
  EXPECT_EQ(report["scopes"]["site"]["sites"].size(), 3);
}

TEST_F(Lab, ClockFaultsReachTheReaders) {
  ASSERT_EQ(run("duration_s = 3\n" + site("a", 3, 1) + site("b", 0, 1) + link("a", "b", 0.1) +
                fault(0, "pause", "target = \"hosts:1@a\"") +
                fault(0.5, "jump", "target = \"site:a\"\nclock = \"witness\"\nby_ms = 100") +
                fault(0.5, "drift", "target = \"site:b\"\nppm = 200000")),
            0)
      << output();
  EXPECT_EQ(figure("/exposure/hosts"), 1);
  EXPECT_GT(figure("/sites/a/series/max_of_all/1"), 50);
}

TEST_F(Lab, ARebootedHostKnowsNothingUntilItSyncs) {
  const std::string scenario = "duration_s = 2\n" + site("a", 1, 1) +
                               fault(0, "pause", "target = \"all-servers\"") +
                               fault(0.1, "kill", "target = \"hosts:1\"\nfor_s = 0.1");
  ASSERT_EQ(run(scenario), 0) << output();
  EXPECT_GT(figure("/sites/a/series/max_of_all/1"), 0.3);
  ASSERT_EQ(run(scenario + "reboot = true"), 0) << output();
  EXPECT_EQ(figure("/sites/a/series/max_of_all/1"), 1e9) << "reads are refused";
}

TEST_F(Lab, NothingReadsOnAHostThatIsPoweredOff) {
  const std::string scenario = "duration_s = 2\n" + site("a", 1, 1) +
                               "[load]\nstamps_per_s = 1000\n" +
                               fault(0.1, "kill", "target = \"hosts:1\"\nreboot = true");
  ASSERT_EQ(run(scenario), 0) << output();
  EXPECT_LT(figure("/reads_checked"), 1000);
  EXPECT_TRUE(report["sites"]["a"]["series"]["max_of_all"][1].is_null());
}

// The servers that it gives up are only paused, so the director can't know beforehand who is left.
TEST_F(Lab, HostsAreJudgedAgainAfterARecovery) {
  ASSERT_EQ(run("duration_s = 12\n" + site("a", 3, 2) + site("b", 3, 0) + link("a", "b", 0.1) +
                fault(0, "pause", "target = \"servers:3@b\"") + fault(2, "recover", "")),
            0)
      << output();
  EXPECT_TRUE(report["sites"]["a"]["series"]["median"][1].is_null());
  EXPECT_FALSE(report["sites"]["a"]["series"]["median"][11].is_null()) << output();
}

// At this drift bound a scope that nobody steers passes 40 ms in under 3 s.
TEST_F(Lab, ASiteThatSteersItselfIsStillReadOnceClusterTimeIsRefused) {
  ASSERT_EQ(
      run(std::string("duration_s = 10\n") + kFastDrift + "refuse_ms = 60\n" + site("a", 3, 1) +
          site("b", 4, 1) + link("a", "b", 0.1) + fault(0, "isolate", "target = \"site:a\"") +
          "[load]\nscopes = true\n[expect]\nsite_headline_half_width_ms = 40\n"),
      0)
      << output();
  EXPECT_GT(figure("/sites/a/series/max_of_all/9"), 60);
  EXPECT_TRUE(report["sites"]["a"]["series"]["max"][9].is_null());
}

// Both hosts are busy enough to wait through a queue, and the run fails if one releases early.
TEST_F(Lab, BusyHostsWaitOutTheirWholeSpans) {
  ASSERT_EQ(run("duration_s = 2\n" + site("a", 3, 1) + site("b", 3, 1) + link("a", "b", 4) +
                "[load]\nstamps_per_s = 40000\nzipf = 0\ncommit_wait_percent = 100\n"),
            0)
      << output();
  EXPECT_GT(figure("/commit_wait_ms/median"), figure("/half_width_ms/median"));
}

TEST_F(Lab, ServersComeAndGoInAStormWhileKeysRotate) {
  ASSERT_EQ(run("duration_s = 6\n" + site("a", 3, 4) + "lan_loss_percent = 2\n" +
                "[load]\nstamps_per_s = 2000\ncommit_wait_percent = 10\n" +
                fault(0, "storm", "target = \"all-servers\"\nrequests_per_s = 2000\nfor_s = 2") +
                fault(0, "slow-disk", "target = \"all-servers\"\nfsync_ms = 20") +
                fault(0, "add-server", "site = \"a\"") + fault(0.5, "rotate-keys", "") +
                fault(2, "remove-server", "target = \"anchor@a\"")),
            0)
      << output();
  EXPECT_EQ(figure("/acknowledged_changes"), 2);
  EXPECT_EQ(figure("/processes"), 8);
  EXPECT_GT(figure("/costs/storm_replies"), 0);
  EXPECT_LT(figure("/costs/storm_requests"), 6000);
  EXPECT_GT(figure("/costs/fsyncs_per_s"), 0);
  EXPECT_GT(figure("/requests_per_s/mean"), 0);
  EXPECT_LT(figure("/requests_per_s/peak"), 1000) << "a storm is not the hosts' doing";
  EXPECT_GT(figure("/commit_wait_ms/median"), 0.02);
}

// With the planted bug no-refusal, the run must fail and name the reason.
TEST_F(Lab, AHostWhoseAgentDiesGivesNoOverwideRead) {
  const std::string scenario = std::string("duration_s = 3\n") + kFastDrift + "refuse_ms = 50\n" +
                               site("a", 1, 2) + fault(0, "kill", "target = \"hosts:1\"");
  ASSERT_EQ(run(scenario), 0) << output();
  EXPECT_EQ(figure("/overwide_reads"), 0);
}

}  // namespace
}  // namespace sc::lab
