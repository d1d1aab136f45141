#include "judge/judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Event::Kind;

constexpr NodeId kEast = 3;  // a host, after three servers
constexpr NodeId kWest = 4;

Scenario two_hosts() {
  return {.name = "two",
          .duration = 20s,
          .settings = {.regions = {{"both", {"east", "west"}}}},
          .sites = {{"east", 2, 1}, {"west", 1, 1}},
          .load = {.scopes = true},
          .faults = {{.action = Action::regions, .regions = {{"other", {"west"}}}}}};
}

class Judging : public testing::Test {
 protected:
  static Read read_of(NodeId host, RunTime at, Duration half_width, Duration error = 0ns) {
    const ClusterTime center{at + error};
    return {host, at, at + 100ns, Span{center, center}.padded(half_width)};
  }
  void read(NodeId host, RunTime at, Duration half_width, Duration error = 0ns) {
    feed->record(read_of(host, at, half_width, error));
  }
  void read_in(Scope scope, Read read, std::string_view region = "both") {
    read.scope = scope;
    if (scope == Scope::region) read.region = id_of(region);
    feed->record(read);
  }
  void refuse(NodeId host, RunTime at) { feed->record({host, at, at, std::nullopt}); }
  void event(NodeId server, RunTime at, Kind kind, Epoch epoch, uint64_t sequence = 0) {
    judge.on_event(server, at, {kind, epoch, sequence});
  }
  void frame(NodeId server, Epoch epoch, uint64_t sequence, RunTime proposed, RunTime committed) {
    event(server, proposed, Kind::frame_proposed, epoch, sequence);
    event(server, committed, Kind::frame_committed, epoch, sequence);
  }
  void afflict(RunTime at, bool targeted, bool clocks = false) {
    NodeSituation& west = situation.nodes[kWest];
    west.targeted = targeted;
    west.bent = west.wild = clocks;
    judge.on_situation(at, situation);
  }
  void step_walls(RunTime at, Duration by) {
    for (const Duration step : {by, Duration{}}) {
      situation.nodes[kEast].wall_step = situation.nodes[kWest].wall_step = step;
      judge.on_situation(at, situation);
    }
  }
  Report finish(const RunFacts& facts = {}) {
    read(kEast, 21s, 1ms);
    feed.reset();
    return judge.finish(facts);
  }

  Scenario scenario = two_hosts();
  std::vector<Node> nodes = draw_nodes(scenario);
  Situation situation = calm_situation(scenario, nodes);
  Judge judge{scenario, nodes};
  std::unique_ptr<Feed> feed = judge.open_feed();
};

TEST_F(Judging, CatchesOneNanosecondOfDisorder) {
  read(kEast, 1s, 1ms, 2ms);
  read(kWest, 1s + 1us, 1ms, -1us);        // touches the first
  read(kWest, 1s + 2us, 1ms, -2us - 1ns);  // misses it
  const Report report = finish();
  EXPECT_EQ(report.order_violations, 1U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("1 ns below h1's")));
}

TEST_F(Judging, CatchesDisorderBetweenThreads) {
  const auto reads = [](std::unique_ptr<Feed> own, NodeId host) {
    for (RunTime at = host * 1us; at < 2s; at += 20us)
      own->record(read_of(host, at, 1ms, at == 1s + kWest * 1us ? -3ms : 0ms));
  };
  auto second = judge.open_feed();
  std::thread east(reads, std::move(feed), kEast);
  reads(std::move(second), kWest);
  east.join();
  const Report report = judge.finish({});
  EXPECT_EQ(report.reads_checked, 200'000U);
  EXPECT_EQ(report.order_violations, 1U);
}

TEST_F(Judging, CatchesGrowthJustPastTheBoundHoweverDenseTheReads) {
  for (RunTime at{}; at < 1s; at += 100us) {
    read(kEast, at, 1ms + scaled(at, 350e-6));
    read(kWest, at + 1us, 1ms + scaled(at, 354e-6));
  }
  const Report report = finish();
  EXPECT_EQ(report.growth_violations, 1U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("h2 went from")));
}

TEST_F(Judging, AWallStepExcusesALeapAtOnceAndItsWidthOnlyUntilASyncIsDue) {
  read(kEast, 2900ms, 1ms);
  step_walls(3s, 100ms);
  read(kEast, 3001ms, 51ms);
  read(kEast, 3700ms, 20ms);
  const Report report = finish();
  EXPECT_EQ(report.growth_violations, 0U);
  EXPECT_NEAR(report.half_width.max, 20, 0.1);
}

TEST_F(Judging, AWallStepExcusesHalfItsSizeOnce) {
  read(kEast, 2s, 1ms);
  read(kWest, 2s + 1us, 1ms);
  step_walls(3s, 100ms);
  read(kEast, 4s, 52ms);
  read(kWest, 4s + 1us, 51ms);
  read(kWest, 5s, 60ms);
  EXPECT_EQ(finish().growth_violations, 2U);
}

TEST_F(Judging, AWallStepExcusesNothingAfterTheNextSync) {
  read(kEast, 2s, 1ms);
  step_walls(3s, 100ms);
  read(kEast, 4s, 500us);
  read(kEast, 8s, 20ms);
  EXPECT_EQ(finish().growth_violations, 1U);
}

TEST_F(Judging, CatchesAnAnswerPastTheRefusalLimit) {
  read(kEast, 1s, 250ms);
  read(kWest, 2s, 250ms + 1ns);
  const Report report = finish();
  EXPECT_EQ(report.overwide_reads, 1U);
  EXPECT_FALSE(report.passed());
}

TEST_F(Judging, CatchesTwoSteerersAndAReusedEpoch) {
  event(0, 1s, Kind::elected, 5);
  event(1, 2s, Kind::elected, 5);
  event(2, 3s, Kind::elected, 6);
  event(2, 4s, Kind::elected, 6);
  const Report report = finish();
  EXPECT_EQ(report.epoch_violations, 2U);
  EXPECT_FALSE(report.passed());
}

TEST_F(Judging, AllowsAPausedSteererToLearnLateOfItsCommit) {
  event(0, -1s, Kind::elected, 1);
  frame(0, 1, 1, 1s, 9s);
  event(0, 9s, Kind::frame_proposed, 1, 2);
  event(1, 1200ms, Kind::elected, 2);
  frame(1, 2, 2, 1250ms, 1300ms);
  const Report report = finish();
  EXPECT_THAT(report.failures, IsEmpty());
  ASSERT_EQ(report.takeovers.size(), 1U);
  EXPECT_EQ(report.takeovers[0].gap, 300ms);
}

TEST_F(Judging, CatchesAnOldEpochsFrameProposedAfterANewerCommit) {
  frame(0, 1, 1, 3s, 4s);
  frame(1, 2, 1, 1s, 2s);
  EXPECT_EQ(finish().epoch_violations, 1U);
}

TEST_F(Judging, CatchesLostChangesUnlessALaterOneWasAskedFor) {
  judge.on_change_acknowledged(0, false);
  judge.on_change_acknowledged(1, true);
  judge.on_change_acknowledged(2, true);
  judge.on_change_asked(2);
  const Report report = finish({.members = {{0}}});
  EXPECT_EQ(report.lost_changes, 2U);
  EXPECT_FALSE(report.passed());
}

TEST_F(Judging, CountsAnExposedHostApartAndOnlyForAWhile) {
  afflict(1s, true, true);
  afflict(1s, false);
  read(kWest, 1100ms, 1ms, 5s);
  read(kEast, 1101ms, 1ms);
  read(kWest, 1200ms, 1ms, -5s);
  judge.on_doubt_reported(kWest);
  read(kEast, 4100ms, 1ms);
  read(kWest, 4101ms, 1ms, -1s);
  const Report report = finish();
  EXPECT_EQ(report.order_violations, 1U);
  EXPECT_EQ(report.exposure.wrong_reads, 2U);
  EXPECT_EQ(report.exposure.hosts_reported, 1U);
  EXPECT_EQ(report.exposure.longest, 200ms + 100ns);
}

// One call gives a span in each scope, and a batch may end between them.
TEST_F(Judging, DoesNotPutASlowCallAfterAReadThatItOverlaps) {
  Read slow = read_of(kEast, 1500ms, 1ms);
  slow.ended = 1600ms;
  auto other = judge.open_feed();
  other->record(read_of(kWest, 1550ms, 1ms));
  other.reset();
  for (int n = 0; n < 10'000; ++n) feed->record(slow);
  EXPECT_EQ(finish().order_violations, 0U);
}

TEST_F(Judging, ExcusesAnExposedHostForThreeSyncsOnly) {
  afflict(1s, true, true);
  afflict(1s, false);
  for (RunTime at = 1100ms; at <= 1500ms; at += 200ms) {
    read(kWest, at - 1ms, 1070us);
    read(kEast, at - 500us, 1ms);
    read(kWest, at, 1ms, -1s);
  }
  read(kWest, 1501ms, 1ms, -1s);
  const Report report = finish();
  EXPECT_EQ(report.exposure.wrong_reads, 3U);
  EXPECT_EQ(report.order_violations, 1U);
}

TEST_F(Judging, EndsTheExcuseInOneScopeWhileAnotherHasYetToSync) {
  read_in(Scope::site, read_of(kWest, 500ms, 1ms));
  afflict(1s, true, true);
  afflict(1s, false);
  for (RunTime at = 1100ms; at <= 1500ms; at += 200ms) {
    read(kWest, at - 1ms, 1070us);
    read(kWest, at, 1ms);
  }
  read(kEast, 1501ms, 1ms);
  read(kWest, 1502ms, 1ms, -1s);
  read_in(Scope::site, read_of(kWest, 1503ms, 1ms, -2s));
  const Report report = finish();
  EXPECT_EQ(report.order_violations, 1U);
  EXPECT_EQ(report.exposure.wrong_reads, 1U);
}

TEST_F(Judging, FailsASoundHostThatDoubtsItsClocks) {
  judge.on_doubt_reported(kEast);
  EXPECT_THAT(finish().failures, ElementsAre(HasSubstr("a sound host reported")));
}

TEST_F(Judging, OneLiarIsNoReasonForAHostToDoubtItsClocks) {
  situation.nodes[0].wild = true;
  judge.on_situation(1s, situation);
  judge.on_doubt_reported(kEast);
  situation.nodes[1].wild = true;
  judge.on_situation(2s, situation);
  judge.on_doubt_reported(kWest);
  EXPECT_THAT(finish().failures, ElementsAre(HasSubstr("a sound host reported")));
}

TEST_F(Judging, HeadlineIsTheWorstSiteInItsWorstSecond) {
  scenario.expect = {.max_half_width = 5ms, .headline_half_width = 1ms, .median_half_width = 2ms};
  for (RunTime at{}; at < 10s; at += 200us) {
    read(kEast, at, 500us);
    read(kWest, at + 1us, at < 2ms ? 3ms : 700us);  // 10 of that second's 5,000
  }
  const Report report = finish();
  EXPECT_EQ(report.half_width.headline, 3);
  EXPECT_NEAR(report.sites[1].half_width.median, 0.7, 0.004);
  EXPECT_EQ(report.sites[0].half_width.max, 0.5);
  EXPECT_EQ(report.sites[1].series.at(1).p999, 0.7);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("headline_half_width_ms = 1")));
}

TEST_F(Judging, MeasuresRecoveryAndLeavesOutUnhealthyReads) {
  scenario.expect = {.max_half_width = 5ms, .max_recovery = 2s};
  afflict(1s, true);
  refuse(kWest, 2s);
  afflict(5s, false);
  read(kWest, 7s, 6ms);
  read(kWest, 7500ms, 4ms);
  read(kWest, 8s, 1ms);
  const Report report = finish();
  EXPECT_EQ(report.recovery, 2500ms + 100ns);
  EXPECT_EQ(report.half_width.max, 1);
  EXPECT_EQ(report.healthy_refusals, 0U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("max_recovery_s")));
}

TEST_F(Judging, AHostThatNeverRecoversFailsTheRun) {
  scenario.expect = {.max_half_width = 5ms, .max_recovery = 3s};
  afflict(1s, true);
  afflict(2s, false);
  refuse(kWest, 19s);
  const Report report = finish();
  EXPECT_EQ(report.unrecovered_hosts, 1U);
  EXPECT_EQ(report.healthy_refusals, 1U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("had inf"), HasSubstr("had 17")));
}

TEST_F(Judging, AnExpectationWithNoReadsFails) {
  scenario.expect.median_half_width = 5ms;
  EXPECT_THAT(finish().failures, ElementsAre(HasSubstr("can't be judged")));
}

TEST_F(Judging, ComparesReadsWithinEachScopeAndNeverAcross) {
  read(kEast, 1s, 1ms, 9s);
  read_in(Scope::site, read_of(kEast, 2s, 1ms, 6s));
  read_in(Scope::region, read_of(kEast, 3s, 1ms, 3s));
  read_in(Scope::site, read_of(kWest, 4s, 1ms));
  read_in(Scope::region, read_of(kWest, 5s, 1ms), "other");
  read_in(Scope::region, read_of(kWest, 5100ms, 1ms));  // wrong
  read_in(Scope::site, read_of(kEast, 5200ms, 1ms));    // wrong
  const Report report = finish();
  EXPECT_EQ(report.order_violations, 2U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("h1 (site scope)")));
}

TEST_F(Judging, ChecksGrowthAndTheRefusalLimitInEachScope) {
  read(kEast, 1s, 4ms);
  read_in(Scope::site, read_of(kEast, 2s, 100us));
  read(kEast, 3s, 4ms);
  read_in(Scope::site, read_of(kEast, 4s, 1ms));
  read_in(Scope::region, read_of(kWest, 5s, 1ms));
  read_in(Scope::region, read_of(kWest, 6s, 251ms), "other");
  const Report report = finish();
  EXPECT_EQ(report.growth_violations, 1U);
  EXPECT_EQ(report.overwide_reads, 1U);
}

TEST_F(Judging, AScopesSpanMayLeapOnlyToItsBaseSpanAndOnlyAsALeaseLapses) {
  const auto both_read = [&](RunTime at, Duration east, Duration west) {
    read_in(Scope::site, read_of(kEast, at, east));
    read_in(Scope::site, read_of(kWest, at + 1ms, west));
  };
  both_read(1s, 100us, 100us);
  judge.on_situation(2s, situation);
  both_read(40s, 100us, 100us);
  both_read(42s, 700us, 10ms);  // too soon
  both_read(43s, 100us, 100us);
  both_read(52s, 3ms, 3ms);
  both_read(53s, 18ms, 19ms);  // wider than any span from before the fault
  const Report report = finish();
  EXPECT_EQ(report.growth_violations, 2U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("h2 (site scope) went from")));
}

TEST_F(Judging, ARealHostMayNotLeapAtEverySync) {
  judge.on_situation(0s, situation);
  for (RunTime at = 1s; at < 5s; at += 1s) {
    read_in(Scope::site, read_of(kEast, at, 3ms));
    read_in(Scope::site, read_of(kEast, at + 1ms, 4ms));
  }
  EXPECT_EQ(finish().growth_violations, 3U);
}

// The simulator shows the judge each host's page.
class JudgingLapses : public Judging {
 protected:
  JudgingLapses() { judge.on_situation(0s, situation); }
  static LeaseOnPage lease(RunTime expiry) { return {ClusterTime{expiry}, 10ms}; }
  // Whether a read of 3 ms may be followed by that one.
  bool excused(RunTime at, std::optional<LeaseOnPage> before, Duration half_width,
               std::optional<LeaseOnPage> after = std::nullopt) {
    leap(at, before, half_width, after);
    return finish().growth_violations == 0;
  }
  void leap(RunTime at, std::optional<LeaseOnPage> before, Duration half_width,
            std::optional<LeaseOnPage> after = std::nullopt) {
    std::array reads{read_of(kEast, at, 3ms), read_of(kEast, at + 1ms, half_width)};
    reads[0].lease = before;
    reads[1].lease = after;
    for (Read& read : reads) {
      read.page_seen = true;
      read_in(Scope::site, read);
    }
  }
};

TEST_F(JudgingLapses, EachMayCostTheWayToTheBaseSpan) {
  leap(10s, lease(10500ms), 10ms);
  EXPECT_TRUE(excused(12s, lease(12500ms), 10ms));
}
TEST_F(JudgingLapses, NoneMayCostMore) { EXPECT_FALSE(excused(10s, lease(10500ms), 10010us)); }
TEST_F(JudgingLapses, NoneComesEarly) { EXPECT_FALSE(excused(10s, lease(11s), 10ms)); }
TEST_F(JudgingLapses, NoneComesWithoutALease) { EXPECT_FALSE(excused(10s, std::nullopt, 10ms)); }
TEST_F(JudgingLapses, NoneLeadsToAnotherLease) {
  EXPECT_FALSE(excused(10s, lease(10500ms), 10ms, lease(20s)));
}
TEST_F(JudgingLapses, NoneComesTwice) {
  leap(10s, lease(10500ms), 10ms);
  EXPECT_FALSE(excused(10100ms, lease(10500ms), 10ms));
}

TEST_F(Judging, FailsAnAnswerInARegionThatNeverWas) {
  read_in(Scope::region, read_of(kEast, 1s, 1ms), "nowhere");
  EXPECT_THAT(finish().failures, ElementsAre(HasSubstr("never had")));
}

TEST_F(Judging, ReportsEachKindOfScopeApart) {
  scenario.expect = {.max_half_width = 4ms,
                     .site_headline_half_width = 150us,
                     .region_headline_half_width = 500us};
  read(kEast, 1s, 4ms);
  read_in(Scope::site, read_of(kEast, 2s, 100us));
  read_in(Scope::site, read_of(kWest, 3s, 200us));
  read_in(Scope::region, read_of(kEast, 4s, 500us));
  feed->record_commit_wait(kEast, 200us, Scope::site);
  const Report report = finish();
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("site_headline_half_width_ms = 0.15")));
  const auto json = nlohmann::json::parse(to_json(report));
  EXPECT_EQ(json["half_width_ms"]["headline"], 4);
  EXPECT_EQ(json["scopes"]["site"]["half_width_ms"]["headline"], 0.2);
  EXPECT_EQ(json["scopes"]["site"]["sites"]["east"]["half_width_ms"]["max"], 0.1);
  EXPECT_EQ(json["scopes"]["site"]["commit_wait_ms"]["median"], 0.2);
  EXPECT_EQ(json["scopes"]["region"]["sites"].size(), 1U);
}

TEST_F(Judging, ARefusalInAnyScopeCountsAgainstAHealthyHost) {
  scenario.expect.max_half_width = 5ms;
  read(kEast, 1s, 1ms);
  read_in(Scope::site, {kEast, 2s, 2s, std::nullopt});
  const Report report = finish();
  EXPECT_EQ(report.healthy_refusals, 1U);
  EXPECT_THAT(report.failures, ElementsAre(HasSubstr("in a site's scope, max_half_width_ms")));
}

TEST_F(Judging, TheWidestOfAllHasRefusalsAndReadsThatNoLimitBinds) {
  afflict(0s, true);
  read(kWest, 1s, 1ms);
  refuse(kWest, 1500ms);
  feed->record(read_of(kEast, 2s, 9ms), std::nullopt);
  feed->record(read_of(kEast, 3s, 8ms), 7ms);
  const auto sites = nlohmann::json::parse(to_json(finish()))["sites"];
  EXPECT_EQ(sites["west"]["series"]["max_of_all"][1], 1e9);
  EXPECT_EQ(sites["east"]["series"]["max_of_all"][2], 9);
  EXPECT_EQ(sites["east"]["series"]["max_of_all"][3], 8);
  EXPECT_EQ(sites["east"]["max"], 1);
}

TEST_F(Judging, TheWidestOfStartedLeavesOutOnlyRefusalsBetweenABootAndTheFirstRead) {
  const auto reboot_west = [&](RunTime on_at) {
    for (const bool powered : {false, true}) {
      situation.nodes[kWest].powered = powered;
      judge.on_situation(powered ? on_at : on_at - 100ms, situation);
    }
  };
  reboot_west(1s);
  refuse(kWest, 1100ms);
  read(kWest, 1200ms, 7ms);
  refuse(kWest, 2100ms);  // it has read
  read_in(Scope::site, {kWest, 2200ms, 2200ms, std::nullopt});
  read_in(Scope::site, read_of(kWest, 2300ms, 2ms));
  reboot_west(5s);
  refuse(kEast, 5s);
  refuse(kWest, 8s - 1ns);
  refuse(kWest, 8s);
  const auto json = nlohmann::json::parse(to_json(finish()));
  const auto west = json["sites"]["west"]["series"];
  EXPECT_EQ(west["max_of_all"][1], 1e9);
  EXPECT_EQ(west["max_of_started"][1], 7);
  EXPECT_EQ(west["max_of_started"][2], 1e9);
  EXPECT_EQ(json["scopes"]["site"]["sites"]["west"]["series"]["max_of_started"][2], 2);
  EXPECT_EQ(json["sites"]["east"]["series"]["max_of_started"][5], 1e9);
  EXPECT_EQ(west["max_of_started"][7], nullptr);
  EXPECT_EQ(west["max_of_started"][8], 1e9);
}

TEST_F(Judging, ALimitBindsEveryHostOfItsSitesInItsScopeAndSeconds) {
  scenario.limits = {{.sites = {0}, .from = 1, .to = 3, .ms = 2},
                     {.sites = {0, 1}, .from = 1, .to = 3, .ms = 2},
                     {.sites = {1}, .from = 1, .to = 3, .ms = 1, .ms_per_s = 1},
                     {.sites = {0}, .from = 3, .to = 5, .ms = 2},
                     {.scope = Scope::site, .sites = {0}, .from = 1, .to = 2, .ms = 2}};
  afflict(0s, true);
  read(kEast, 500ms, 9ms);
  read(kEast, 1s, 2ms);
  read(kWest, 1100ms, 2ms);
  read_in(Scope::site, {kEast, 1200ms, 1200ms, std::nullopt});
  read(kEast, 2s, 1ms);
  read(kWest, 2900ms, 2500us);
  read(kEast, 3s, 1ms);
  const Report report = finish();
  EXPECT_THAT(report.failures,
              ElementsAre(HasSubstr("2.500 against 2.000 ms in west at 2 s (cluster scope, 1 to 3"),
                          HasSubstr("no answer against 2.000 ms in east at 4 s"),
                          HasSubstr("refused against 2.000 ms in east at 1 s (site scope")));
  const auto limits = nlohmann::json::parse(to_json(report))["limits"];
  EXPECT_EQ(limits[0]["held"], true);
  EXPECT_EQ(limits[0]["widest_ms"], 2);
  EXPECT_EQ(limits[1]["held"], false);
}

TEST_F(Judging, BindsACutOffSitesHostsInTheirOwnScopeAlone) {
  scenario.expect.max_half_width = 5ms;
  situation.path(0, 1).loss = 1;
  judge.on_situation(0s, situation);
  read(kEast, 1s, 1ms);
  read(kWest, 2s, 9ms);
  read_in(Scope::region, read_of(kWest, 3s, 8ms));
  read_in(Scope::site, read_of(kWest, 4s, 7ms));
  EXPECT_THAT(finish().failures,
              ElementsAre("in a site's scope, max_half_width_ms = 5, but the run had 7"));
}

TEST_F(Judging, WritesEveryKeyOfTheReport) {
  for (RunTime at{}; at < 20s; at += 100ms) judge.count_requests(at, at / 1s == 7 ? 30 : 10);
  event(1, 7s, Kind::elected, 2);
  read(kEast, 1s, 1ms);
  feed->record_commit_wait(kEast, 2ms);
  refuse(kWest, 2s);
  const auto json = nlohmann::json::parse(to_json(finish()));
  for (const char* key :
       {"reads_checked", "order_violations", "growth_violations", "overwide_reads",
        "epoch_violations", "lost_changes", "healthy_refusals", "takeovers", "recovery_s",
        "stamps_per_s", "hosts", "servers", "processes"})
    EXPECT_TRUE(json.at(key).is_number()) << key;
  EXPECT_EQ(json["sites"]["east"]["half_width_ms"]["headline"], 1);
  EXPECT_EQ(json["half_width_ms"]["max"], 1e9);
  EXPECT_EQ(json["commit_wait_ms"]["p999"], 2);
  EXPECT_EQ(json["requests_per_s"], (nlohmann::json{{"mean", 110}, {"peak", 300}}));
  EXPECT_EQ(json["takeover_events"][0]["request_ratio"], 3);
}

}  // namespace
}  // namespace sc::lab
