// The leeway must bind every read that the rule names, and its exceptions must end.

#include "sim/leeway.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "sim/calm.h"
#include "sim/simulation.h"
#include "sim/width_check.h"

namespace sc::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Sites a, b and c have the servers 0 to 2, 3 to 5 and 6 to 8.
constexpr NodeId kHostOfA = 9;
constexpr NodeId kHostOfB = 12;
constexpr Duration kOffset = 2ms;
constexpr Duration kTrip = 8ms;
constexpr double kUnbound = -1;

constexpr const char* kThreeSites = R"(duration_s = 30
  site = [{name = "a", servers = 3, hosts = 3}, {name = "b", servers = 3, hosts = 3},
          {name = "c", servers = 3, hosts = 3}]
  link = [{between = ["a", "b"], delay_ms = 0.1}, {between = ["a", "c"], delay_ms = 0.1},
          {between = ["b", "c"], delay_ms = 0.1}]
)";

Scenario three_sites(const std::string& more) {
  return parse_scenario(kThreeSites + more, "test.toml").value();
}

// Tells the leeway of faults, with no product.
class Leeways : public testing::Test {
 protected:
  Leeways() : scenario(three_sites("expect.max_half_width_ms = 5")) {
    give_up({});
    run(1s);
  }

  size_t begin(const Fault& fault, const std::vector<NodeId>& targets) {
    strikes.push_back({&faults.emplace_back(fault), now, {}, targets});
    leeway.on_strike(strikes.size() - 1, strikes.back());
    return strikes.size() - 1;
  }
  void end(size_t number) {
    strikes[number].ended = now;
    leeway.on_strike(number, strikes[number]);
  }
  void run(Duration length, bool waiting = false) {
    for (const RunTime until = now + length; now < until;) leeway.advance(now += 10ms, waiting);
  }
  void suffer(const Fault& fault, const std::vector<NodeId>& targets, Duration length) {
    const size_t number = begin(fault, targets);
    run(length);
    end(number);
  }
  void give_up(const std::vector<NodeId>& servers) {
    Situation situation = calm_situation(scenario, nodes);
    for (const NodeId id : servers) situation.nodes[id].member = false;
    leeway.on_situation(situation);
  }
  size_t isolate(const std::vector<NodeId>& targets) {
    Situation situation = calm_situation(scenario, nodes);
    for (const NodeId id : targets) situation.nodes[id].isolated = situation.nodes[id].deaf = 1;
    leeway.on_situation(situation);
    return begin({.action = Action::isolate}, targets);
  }
  double extra_ms(NodeId host, Scope scope = Scope::cluster,
                  Ground ground = Ground::untouched) const {
    const auto extra = leeway.of(host, scope, ground);
    return extra ? to_ms(*extra) : kUnbound;
  }

  double resume_ms() const { return to_ms(leeway.excess(0, Scope::site, Ground::untouched)); }
  double cluster_ms() const { return to_ms(network_allows(scenario, 0, Scope::cluster)); }

  const Fault kill{.action = Action::kill};
  const Fault reboot{.action = Action::kill, .reboot = true};
  const Fault reboot_for_a_while{.action = Action::kill, .lasts = 1s, .reboot = true};
  const Scenario scenario;
  const std::vector<Node> nodes = draw_nodes(scenario);
  Leeway leeway{scenario, kOffset, kTrip};
  std::deque<Fault> faults;
  std::vector<Strike> strikes;
  RunTime now{};
};

TEST_F(Leeways, AHostWithTwoSteeredServersIsBoundThroughoutAFault) {
  begin(reboot, {0, 3, 6, 7});
  run(10s);
  EXPECT_EQ(extra_ms(kHostOfA), 0);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site), 0);
  EXPECT_EQ(leeway.frames_due_since(), 1s);
}

TEST_F(Leeways, AHostOfASiteWithOneRunningServerIsBoundOnlyThroughAnother) {
  begin(kill, {0, 1});
  run(10s);
  EXPECT_EQ(extra_ms(kHostOfA), 0);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site), kUnbound);
  begin({.action = Action::cut, .between = {0, 1}}, {});
  begin({.action = Action::cut, .between = {0, 2}}, {});
  EXPECT_EQ(extra_ms(kHostOfA), kUnbound);
  EXPECT_EQ(extra_ms(kHostOfB), 0);
}

TEST_F(Leeways, ACutOffSiteIsBoundByItsOwnVotersWithNoExcess) {
  const size_t cut = isolate({0, 1, 2, 9, 10, 11});
  run(60s);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 0);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::cluster, Ground::in_reach), kUnbound);
  give_up({});
  end(cut);
  run(2980ms);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::cluster, Ground::in_reach), kUnbound);
  run(20ms);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::cluster, Ground::in_reach), 0);
}

TEST_F(Leeways, AMajorityThatIsIsolatedWithItsHostsStillBindsThem) {
  isolate({0, 1, 2, 3, 4, 5, kHostOfA});
  run(10s);
  EXPECT_EQ(extra_ms(kHostOfA), kUnbound);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::cluster, Ground::in_reach), 0);
  EXPECT_EQ(extra_ms(kHostOfB, Scope::cluster, Ground::in_reach), kUnbound);
}

TEST_F(Leeways, ACutOffSiteCanNotTestItsOwnFreeze) {
  isolate({0, 1, 2, 9, 10, 11});
  suffer({.action = Action::freeze, .lasts = 100ms}, {0, 1, 2}, 100ms);
  run(3s);
  EXPECT_GT(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 50);
  EXPECT_LT(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 60);
}

TEST_F(Leeways, AFaultOfAnotherSitesServerExcusesNothing) {
  const auto verdict = [&](Duration half_width) {
    WidthCheck check(scenario, nodes, leeway);
    check.admit({kHostOfB, now, now, Span{}.padded(half_width)});
    return check.failures().empty() ? std::ssize(check.known()) : -1;
  };
  suffer({.action = Action::lag}, {0}, 7s);
  run(3s);
  EXPECT_EQ(verdict(5100us), -1);
  suffer({.action = Action::mtu}, {0}, 7s);
  run(13s);
  EXPECT_EQ(verdict(4900us), 0);
  EXPECT_EQ(verdict(5100us), -1);
}

// The round trip between a and b is 16 ms, and 24 ms by way of c.
TEST(NetworkLimit, FollowsTheScopeAndWhatWorksOfTheNetwork) {
  const Scenario scenario = parse_scenario(R"(duration_s = 30
    site = [{name = "a", servers = 3, hosts = 1}, {name = "b", servers = 3}, {name = "c", servers = 3}]
    link = [{between = ["a", "b"], delay_ms = 8}, {between = ["a", "c"], delay_ms = 6},
            {between = ["b", "c"], delay_ms = 6}]
    region = [{name = "ac", sites = ["a", "c"]}])",
                                           "test.toml")
                                .value();
  const std::vector<Node> nodes = draw_nodes(scenario);
  Leeway leeway(scenario, kOffset, kTrip);
  NetworkLimit limit(scenario, nodes, leeway);
  const auto limit_ms = [&](Scope scope) { return to_ms(limit.of(9, scope, Ground::in_reach)); };
  leeway.on_situation(calm_situation(scenario, nodes));
  leeway.advance(1s, false);
  EXPECT_NEAR(limit_ms(Scope::site), 1, 0.1);
  EXPECT_NEAR(limit_ms(Scope::region), 3 + 1, 0.1);
  EXPECT_NEAR(limit_ms(Scope::cluster), 4 + 1, 0.1);
  const Fault cut{.action = Action::cut, .between = {0, 1}};
  leeway.on_strike(0, {&cut, 1s});
  EXPECT_NEAR(limit_ms(Scope::cluster), 6 + 1, 0.1);
  leeway.on_strike(0, {&cut, 1s, 2s});
  const Fault kill{.action = Action::kill};
  leeway.on_strike(1, {&kill, 9s, {}, {0, 1}});
  EXPECT_NEAR(limit_ms(Scope::cluster), 4 + 6 + 1, 0.1);
}

TEST_F(Leeways, OneServerIsEnoughWhereThatIsDeclared) {
  leeway.on_settings({.unmasked_sites = {"a"}});
  begin(kill, {0, 1});
  EXPECT_EQ(extra_ms(kHostOfA), 0);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site), kUnbound) << "the site's scope needs its own quorum";
}

TEST_F(Leeways, APausedMajorityOrAHostsOwnFaultLeavesNothingAfterThreeSeconds) {
  for (const std::vector<NodeId>& targets : {std::vector<NodeId>{0, 3, 4, 6, 7}, {kHostOfA}}) {
    suffer(targets.size() > 1 ? Fault{.action = Action::pause} : kill, targets, 60s);
    run(2990ms);
    EXPECT_EQ(extra_ms(kHostOfA), kUnbound);
    run(10ms);
    EXPECT_EQ(extra_ms(kHostOfA), 0);
  }
}

TEST_F(Leeways, ARestartOfMostServersLeavesTheDrift) {
  suffer(kill, {0, 3, 4, 6, 7}, 60s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 63 * 0.35, 0.01);
}

TEST_F(Leeways, AWordThatCoversARestartLeavesNothing) {
  const auto after_a_word = [&](Duration down_for) {
    run(1000s);
    suffer({.action = Action::kill, .lasts = 60s}, {0, 3, 4, 6, 7}, 60s);
    run(5s);
    suffer({.action = Action::recover, .down_for = down_for}, {}, 0s);
    run(3s);
    return extra_ms(kHostOfA);
  };
  EXPECT_EQ(after_a_word(65s), 0);
  EXPECT_GT(after_a_word(10s), 20);
}

TEST_F(Leeways, ARestartOfMostOfAScopesVotersLeavesOnlyTheDrift) {
  suffer({.action = Action::kill, .lasts = 7s}, {0, 1}, 7s);
  run(3s);
  EXPECT_EQ(extra_ms(kHostOfA), 0);
  EXPECT_NEAR(extra_ms(kHostOfA, Scope::site), 10 * 0.35, 0.02);
}

TEST_F(Leeways, APowerCutLeavesASiteAFewOfTheWiderScopesWidthsHoweverLongItWas) {
  run(3s);
  suffer({.action = Action::kill, .lasts = 10min, .reboot = true}, {0, 1, 2, 9, 10, 11}, 10min);
  run(15020ms);
  EXPECT_NEAR(extra_ms(kHostOfA, Scope::site), 4 * cluster_ms() + 1, 0.01);
}

TEST_F(Leeways, ASiteThatLostPowerInACutIsBoundFifteenSecondsAfterTheHeal) {
  run(3s);
  const size_t cut = isolate({0, 1, 2, 9, 10, 11});
  suffer({.action = Action::kill, .lasts = 1s, .reboot = true}, {0, 1, 2, 9, 10, 11}, 1s);
  run(60s);
  give_up({});
  end(cut);
  run(14900ms);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), kUnbound);
  EXPECT_EQ(extra_ms(kHostOfB, Scope::site), 0);
  EXPECT_NE(extra_ms(kHostOfA), kUnbound);
  run(200ms);
  EXPECT_NE(extra_ms(kHostOfA, Scope::site), kUnbound);
}

TEST_F(Leeways, LateInACutServersMayRebootForLessThanTheLease) {
  isolate({0, 1, 2, 9, 10, 11});
  run(1h);
  suffer(reboot_for_a_while, {0, 1, 2}, 5s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 8 * 0.35 + 4, 0.01);
  suffer(reboot_for_a_while, {0, 1, 2}, 11s);
  run(1min);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), kUnbound);
}

TEST_F(Leeways, ASiteThatMissesAnEraIsBoundUntilItHearsOfIt) {
  const size_t cut = isolate({0, 1, 2, 9, 10, 11});
  run(5s);
  leeway.on_new_era();
  run(20s);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 0);
  give_up({});
  end(cut);
  run(10ms);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), kUnbound);
  run(3100ms);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site, Ground::in_reach), 0) << "it was steered throughout";
}

TEST_F(Leeways, AFaultOfAFarLinkDoesNotBeginASitesWaitAgain) {
  suffer(reboot_for_a_while, {0, 1, 2, 9, 10, 11}, 1s);
  run(10s);
  suffer({.action = Action::cut, .between = {1, 2}}, {}, 1s);
  run(4100ms);
  EXPECT_NE(extra_ms(kHostOfA, Scope::site), kUnbound);
}

TEST_F(Leeways, APowerCutOfMostServersLeavesThePaddingToo) {
  run(3s);
  suffer({.action = Action::kill, .lasts = 1s, .reboot = true}, {0, 1, 2, 3, 4, 9, 10, 11}, 1s);
  run(3s);
  EXPECT_NEAR(resume_ms() - extra_ms(kHostOfA), cluster_ms() + 2 + 8 * 0.15, 0.01);
}

TEST_F(Leeways, LostClocksLeaveASiteWhoseHostsRunOnlyTheDriftWhichFades) {
  suffer(reboot, {0, 1}, 7s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 10 * 0.35, 0.01);
  EXPECT_NEAR(extra_ms(kHostOfA, Scope::site), 10 * 0.35, 0.01);
  EXPECT_EQ(extra_ms(kHostOfB), 0);
  run(50s);
  suffer(kill, {8}, 10s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3.5 - 60 * 0.05, 0.01);
  leeway.on_new_era();
  EXPECT_EQ(extra_ms(kHostOfA), 0);
}

TEST_F(Leeways, AWallStepLeavesHalfOfItselfOnlyIfItIsForwardAndNobodyCanTestIt) {
  const std::vector<NodeId> servers{0, 1, 2, 3, 4, 5, 6, 7, 8};
  const auto step = [&](Duration by, const std::vector<NodeId>& targets) {
    suffer({.action = Action::jump, .clock = WhichClock::wall, .by = by}, targets, 0s);
  };
  step(100ms, servers);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3 * 0.35, 0.01);  // as after their reboot
  leeway.on_new_era();
  step(100ms, {kHostOfA});
  suffer(kill, {0, 1}, 0s);
  run(3s);
  EXPECT_EQ(extra_ms(kHostOfA), 0);
  step(100ms, {kHostOfA});
  step(-200ms, {kHostOfB});
  suffer(reboot, servers, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3 * 0.35 + 50 + 8, 0.01);
}

TEST_F(Leeways, ASiteWithTooFewHostsGetsHalfARoundTripFromOtherSitesAndAWholeFromTheirHosts) {
  suffer(reboot, {0, 1, 2, kHostOfA}, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3 * 0.35 + 4, 0.01);
  leeway.on_new_era();
  suffer(reboot, {0, 1, 2, 3, 4, 5, 6, 7, 8}, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3 * 0.35, 0.01);
  leeway.on_new_era();
  suffer(reboot, {0, 1, 2, 3, 4, 5, 6, 7, 8, kHostOfA}, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA), 3 * 0.35 + 8, 0.01);
  EXPECT_NEAR(extra_ms(kHostOfB), 3 * 0.35, 0.01);
}

TEST_F(Leeways, ANewRegionMayStartHigherInThatScopeAloneAndCalmTimeAddsNothing) {
  leeway.on_settings({.regions = {{"r", {"a", "b"}}}});
  run(1min);
  suffer({.action = Action::regions}, {}, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfA, Scope::region), 3 * 0.35 + 2 + 3 * 0.15, 0.01);
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site), 0);
  EXPECT_EQ(extra_ms(kHostOfA), 0);
}

TEST_F(Leeways, LostFramesRaiseTheOffsetOfScopesThatHaveLostTheirSpans) {
  const std::vector<NodeId> servers{0, 1, 2, 3, 4, 5, 6, 7, 8, kHostOfA};
  suffer(reboot, servers, 0s);
  run(3s);
  EXPECT_NEAR(resume_ms() - extra_ms(kHostOfA), cluster_ms() + 2 + 4 * 0.15, 0.01);
  leeway.on_new_era();
  suffer({.action = Action::kill, .disk = DiskFate::init, .reboot = true}, servers, 0s);
  run(3s);
  EXPECT_NEAR(extra_ms(kHostOfB), 3 * 0.35, 0.01);
  EXPECT_NEAR(resume_ms() - extra_ms(kHostOfA), cluster_ms() + 125, 0.01);
}

TEST_F(Leeways, AWaitCountsAsAFaultOnlyAfterALoss) {
  run(5s, /*waiting=*/true);
  EXPECT_TRUE(leeway.quiet());
  suffer(reboot, {0, 1, 2, 3, 4, 5, 6, 7, 8}, 1s);
  run(100s, /*waiting=*/true);
  EXPECT_EQ(extra_ms(kHostOfA), kUnbound);
  EXPECT_EQ(leeway.frames_due_since(), kEndOfTime);
  run(3s);
  EXPECT_TRUE(leeway.quiet());
}

TEST_F(Leeways, ServersThatAreGivenUpAreNoFaultAndLeaveTheirSiteNoScope) {
  begin(kill, {0, 1, 6, 7, 8});
  run(10s);
  EXPECT_FALSE(leeway.quiet());
  give_up({0, 1, 6, 7, 8});
  run(3010ms);
  EXPECT_TRUE(leeway.quiet());
  EXPECT_EQ(extra_ms(kHostOfA, Scope::site), kUnbound);
  EXPECT_NEAR(extra_ms(kHostOfA), 13 * 0.45, 0.01);
}

TEST_F(Leeways, ARefusalIsReportedAsOneWhateverAnOutageLeft) {
  suffer(reboot, {0, 1}, 7s);
  run(3s);
  WidthCheck check(scenario, nodes, leeway);
  EXPECT_TRUE(check.admit({kHostOfA, now, now, Span{}.padded(8ms)}));
  EXPECT_FALSE(check.admit({kHostOfA, now, now, std::nullopt}));
  EXPECT_FALSE(check.admit({kHostOfB, now, now, Span{}.padded(8ms)}));
  EXPECT_THAT(check.failures(),
              ElementsAre(HasSubstr("reads refused with no fault in force = 1; first: h1"),
                          HasSubstr("reads too wide with no fault in force = 1; first: h4")));
}

TEST(Leeway, ASiteThatGivesNoTimeIsAllowedTheHopToTheNearestThatServes) {
  const Scenario scenario = parse_scenario(R"(duration_s = 30
    site = [{name = "a", servers = 1, hosts = 1}, {name = "b", servers = 3}, {name = "c", servers = 3}]
    link = [{between = ["a", "b"], delay_ms = 1}, {between = ["a", "c"], delay_ms = 30},
            {between = ["b", "c"], delay_ms = 30}])",
                                           "test.toml")
                                .value();
  const std::vector<Node> nodes = draw_nodes(scenario);
  Leeway leeway(scenario, kOffset, kTrip);
  leeway.on_situation(calm_situation(scenario, nodes));
  leeway.advance(1s, false);
  EXPECT_EQ(WidthCheck(scenario, nodes, leeway).detour(7), 1ms);
}

// A product that is slow to take over, as this setting makes it, has no excuse.
TEST(Leeway, ASlowTakeoverFailsTheRun) {
  const auto failures = [](int takeover_ms) {
    return simulate(three_sites(fmt::format(R"(settings = {{takeover_ms = {}}}
      expect = {{leeway = true, max_stall_s = 3, max_half_width_ms = 0.6}}
      fault = [{{at_s = 1, do = 'kill', target = 'servers:5', for_s = 5}},
               {{at_s = 20, do = 'kill', target = 'steerer'}}])",
                                            takeover_ms)))
        .failures;
  };
  EXPECT_THAT(failures(250), IsEmpty());
  const auto slow = failures(5000);
  EXPECT_THAT(slow, Contains(HasSubstr("max_stall_s")));
  EXPECT_THAT(slow, Contains(HasSubstr("reads too wide with steered servers in reach")));
}

}  // namespace
}  // namespace sc::lab
