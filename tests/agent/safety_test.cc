// Wrong servers, jumping hosts, stray replies, eras and restarts.

#include "common/wire/codec.h"
#include "site.h"

namespace sc::test {
namespace {

class WrongClock : public testing::TestWithParam<Duration> {};

TEST_P(WrongClock, OnOneServerIsOutvoted) {
  for (const size_t count : {3, 5}) {
    Site site(count, 100);
    site.servers[1].error = GetParam();
    const Seen seen = site.run(5s);
    EXPECT_TRUE(healthy(seen, 2 * kHealthyWidth));
    EXPECT_EQ(site.total(&AgentCounts::jumps) + site.total(&AgentCounts::alarms), 0);
    EXPECT_TRUE(std::chrono::abs(GetParam()) < 1ms || site.total(&AgentCounts::outvoted) > 0);
  }
}

TEST_P(WrongClock, OnOneServerIsOutvotedByColdHosts) {
  World world;
  world.add_servers("a", 3);
  world.servers[0].error = GetParam();
  world.add_hosts("a", 100);
  EXPECT_EQ(world.run(10ms).wrong, 0);
  EXPECT_TRUE(healthy(world.run(1s), 2 * kHealthyWidth));
}

TEST_P(WrongClock, OnOneOfTwoServersIsOutvotedByTheHostsOwnSpan) {
  Site site(2, 20);
  site.servers[0].error = GetParam();
  EXPECT_TRUE(healthy(site.run(20s), 1200us));
}

class HostJump : public testing::TestWithParam<Duration> {};

TEST_P(HostJump, IsCaughtAtTheNextRound) {
  for (const Duration server_width : {20us, 4000us}) {
    Site site(3, 200);
    for (FakeServer& server : site.servers) server.half_width = server_width;
    site.run(15s);
    const ClusterTime jumped = site.truth();
    for (FakeHost& host : site.hosts) host.offset += GetParam();
    site.run(220ms);
    for (const FakeHost& host : site.hosts) {
      const AgentReport report = host.agent.report();
      ASSERT_EQ(report.counts.jumps, 1);
      EXPECT_TRUE(report.doubt.from <= jumped && report.doubt.from > jumped - 220ms);
      const ClusterTime stamp = jumped + GetParam();
      EXPECT_FALSE(
          intersect(report.doubt.stamps(), Span{stamp, stamp}.padded(server_width)).crossed());
      EXPECT_TRUE(report.doubt.until >= jumped && report.doubt.until < jumped + 220ms);
    }
    EXPECT_TRUE(healthy(site.run(2s), server_width + kHealthyWidth));
    EXPECT_EQ(site.total(&AgentCounts::outvoted), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Safety, HostJump, testing::Values(200us, -200us, 1s, -1s, 1h, -1h));
INSTANTIATE_TEST_SUITE_P(Safety, WrongClock,
                         testing::Values(60us, -60us, 1ms, -1ms, 1s, -1s, 1h, -1h));

// Lone servers, and spans so wide that the wrong one still overlaps.
TEST(Safety, AWildRateOnAHostLeavesNoWrongEdgeBehind) {
  for (const size_t count : {1, 3}) {
    for (const double ppm : {-9700.0, 700.0}) {
      World world;
      world.add_servers("a", count);
      for (FakeServer& server : world.servers) server.half_width = 8ms;
      world.add_hosts("a", 20);
      world.run(1s);
      for (int step = 0; step < 110; ++step) {
        for (FakeHost& host : world.hosts)
          host.offset += std::chrono::duration_cast<Duration>(10ns * ppm);
        world.run(10ms);
      }
      world.run(500ms);
      for (const FakeHost& host : world.hosts) {
        EXPECT_GT(host.agent.counts().jumps, 0);
        EXPECT_GT(world.span(host).value_or(Span{}).half_width(), 7900us);
      }
    }
  }
}

TEST(Safety, AJumpWithinTheRoundTripLeavesNoWrongEdgeBehind) {
  World world;
  world.lan = 5ms;
  world.add_servers("a", 3);
  world.add_hosts("a", 20);
  world.run(3s);
  for (FakeHost& host : world.hosts) host.offset += 3ms;
  world.run(500ms);
  for (const FakeHost& host : world.hosts)
    EXPECT_GT(world.span(host).value_or(Span{}).half_width(), 4900us);
}

TEST(Safety, AJumpBackDuringAnExchangeLeavesNoWrongEdgeBehind) {
  World world;
  world.lan = 5ms;
  world.add_servers("a", 3);
  world.add_hosts("a", 200);
  world.run(1s);
  for (FakeHost& host : world.hosts) host.offset -= 7ms;
  world.run(500ms);
  EXPECT_EQ(world.run(1s).wrong, 0);
}

TEST(Safety, ServersWhoseEdgesGiveWayAreNotTakenForAJump) {
  Site site(3, 20);
  for (FakeServer& server : site.servers) {
    server.half_width = 400us;
    server.error = 350us;
  }
  site.run(3s);
  for (FakeServer& server : site.servers) {
    server.half_width = 700us;
    server.error = -650us;
  }
  EXPECT_TRUE(healthy(site.run(1s), 1ms));
  EXPECT_EQ(site.total(&AgentCounts::jumps), 0);
}

TEST(Safety, WithNoMajorityAHostRefusesAndRaisesAnAlarm) {
  Site site(3, 20);
  site.servers[0].error = 1s;
  site.servers[1].error = 2s;
  site.servers[2].error = 3s;
  EXPECT_EQ(site.run(2s).wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::no_majority), 20);
  EXPECT_FALSE(site.span(site.hosts[0]));
  EXPECT_GT(site.hosts[0].agent.counts().alarms, 0);
  for (FakeServer& server : site.servers) server.error = {};
  site.run(700ms);
  EXPECT_TRUE(healthy(site.run(1s)));
}

// One seed is no contact, so after a long pause the host asks it before it takes any time.
TEST(Strays, AReplyThatComesWhileSeedsAreAskedCastsNoVote) {
  for (Duration when = 0ms; when < 400ms; when += 5ms) {
    World world;
    world.add_servers("b", 3);
    world.add_servers("a", 4);
    for (FakeServer& server : world.servers) server.changes = {.held = 1, .saved = 1};
    world.wan[{"a", "b"}] = 100ms;
    world.add_hosts("a", 1);
    world.run(5s);
    for (const size_t slow : {3, 4}) world.servers[slow].detour = 100ms;
    world.run(when);
    for (FakeServer& server : world.servers) server.detour = 0ms;
    world.hosts[0].offset += 800s;
    world.run(5s);
    EXPECT_TRUE(world.span(world.hosts[0]));
  }
}

TEST(Safety, AColdHostTakesTheOuterEdgesOfTwoServersThatDisagreeByLittle) {
  for (const Duration error : {1ms, 1000ms}) {
    World world;
    world.add_servers("a", 2);
    world.servers[0].error = error;
    world.add_hosts("a", 20);
    EXPECT_EQ(world.run(3s).wrong, 0);
    EXPECT_EQ(world.span(world.hosts[0]).has_value(), error == 1ms);
  }
}

TEST(Safety, AServerThatDisagreesAndThenDropsItsTimeCostsNoSpan) {
  Site site(2, 100);
  site.servers[0].error = 1ms;
  site.on_reply = [&site, random = Random{1}](const World::Packet&) mutable {
    site.servers[0].has_time = random.below(2) == 0;
  };
  EXPECT_TRUE(healthy(site.run(10s), 2ms));
}

TEST(Safety, OneServerIsBelievedOnlyInADeclaredSite) {
  Site single(1, 5);
  EXPECT_EQ(single.hosts_in(AgentState::unmasked), 5);
  EXPECT_TRUE(healthy(single.run(1s)));

  Site site(3, 50);
  site.servers[0].up = site.servers[1].up = false;
  site.servers[2].error = 100us;
  EXPECT_EQ(site.run(10s).wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::coasting), 50);
  site.servers[2].error = {};
  site.change_settings([](Settings& settings) { settings.unmasked_sites = {"a"}; });
  site.run(1s);
  EXPECT_EQ(site.hosts_in(AgentState::unmasked), 50);
  EXPECT_TRUE(healthy(site.run(2s)));
  site.change_settings([](Settings& settings) { settings.unmasked_sites.clear(); });
  site.run(1s);
  EXPECT_EQ(site.hosts_in(AgentState::coasting), 50);
  site.servers[1].up = true;
  site.run(700ms);
  EXPECT_EQ(site.hosts_in(AgentState::synced), 50);
}

TEST(Safety, AnUndeclaredSiteOfOneServerSendsItsHostsElsewhere) {
  World world;
  world.add_servers("a", 1);
  world.add_servers("b", 3);
  world.change_settings([](Settings& settings) { settings.unmasked_sites.clear(); });
  world.servers[0].error = 1s;
  world.wan[{"a", "b"}] = 1ms;
  world.add_hosts("a", 20);
  EXPECT_EQ(world.run(1s).wrong, 0);
  EXPECT_TRUE(healthy(world.run(5s), 1ms + kHealthyWidth));
}

TEST(Safety, AnUnmaskedHostSyncsAgainRightAfterALostRound) {
  Site site(1, 50);
  site.loss = 1;
  site.run(150ms);
  site.loss = 0;
  site.run(350ms);
  EXPECT_EQ(site.hosts_in(AgentState::unmasked), 50);
}

TEST(Safety, AHostAsksTheOthersBeforeItDoubtsItself) {
  Site site(3, 50);
  site.servers[0].up = site.servers[1].up = false;
  site.run(2s);
  site.servers[0].up = site.servers[1].up = true;
  site.servers[2].error = 1s;
  EXPECT_EQ(site.run(1s).wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::synced), 50);
  for (const auto& host : site.hosts) EXPECT_EQ(host.agent.counts().jumps, 0);
}

TEST(Safety, TheLastServerToRunCannotOverruleItsHosts) {
  Site site(3, 20);
  site.servers[0].up = site.servers[1].up = false;
  site.run(2s);
  site.servers[2].error = 10s;
  site.servers[2].wants_handback = true;
  EXPECT_EQ(site.run(5s).wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::coasting), 20);
  EXPECT_LT(site.servers[2].handbacks.back().times.cluster().span.half_width(), 3ms);
  site.servers[0].up = site.servers[1].up = true;
  EXPECT_EQ(site.run(2s).wrong, 0);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST(Safety, AServerIsNotBelievedAloneWhileOthersRunOutOfReach) {
  Site site(3, 20);
  site.servers[0].reachable = site.servers[1].reachable = false;
  site.servers[2].error = 50us;
  EXPECT_EQ(site.run(10s).wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::coasting), 20);
}

TEST(Safety, TheFirstReplyAfterAnOutageIsNotTrustedAlone) {
  Site site(3, 50);
  site.loss = 1;
  site.run(10s);
  site.servers[0].error = 1ms;
  site.loss = 0;
  EXPECT_EQ(site.run(3s).wrong, 0);
}

TEST(Safety, ReplayedRepliesDoNothing) {
  Site site(3, 10);
  std::vector<World::Packet> recorded;
  site.on_reply = [&](const World::Packet& reply) { recorded.push_back(reply); };
  site.restart(site.hosts[0]);
  site.run(1s);
  site.on_reply = nullptr;
  site.restart(site.hosts[0]);
  site.loss = 1;
  Duration delay{};
  for (int again = 0; again < 5; ++again) {
    for (const auto& reply : recorded) site.deliver(reply, delay += 1ms);
  }
  const uint64_t accepted = site.total(&AgentCounts::replies);
  EXPECT_TRUE(healthy(site.run(1s), 600us));
  EXPECT_EQ(site.total(&AgentCounts::replies), accepted);
  EXPECT_EQ(site.total(&AgentCounts::stale), 5 * recorded.size());
}

TEST(Safety, ADuplicateIsNoSecondVote) {
  Site site(3, 10);
  site.servers[0].error = 1s;
  site.on_reply = [&](const World::Packet& reply) { site.deliver(reply, 25us); };
  EXPECT_TRUE(healthy(site.run(3s)));
}

TEST(Safety, ATamperedReplyIsRejected) {
  Site site(3, 1);
  site.on_reply = [&](World::Packet reply) {
    reply.bytes[90] ^= 1;
    site.deliver(reply);
  };
  EXPECT_TRUE(healthy(site.run(1s)));
  EXPECT_GE(site.total(&AgentCounts::rejected), 8);
}

TEST(Safety, TheSpanIsKeptWhenServersGrowWider) {
  Site site(3, 10);
  for (FakeServer& server : site.servers) server.half_width = 10ms;
  EXPECT_TRUE(healthy(site.run(1s), 500us));
}

TEST(Safety, AHostMovesToALaterEraAndNeverBack) {
  Site site(4, 20);
  for (size_t n = 0; n < 2; ++n) {
    site.servers[n].era.id = 2;
    site.servers[n].error = 50us;
    site.servers[n].half_width = 5ms;
  }
  site.run(100ms);
  for (size_t n = 2; n < 4; ++n) site.servers[n].has_time = false;
  site.run(1500ms);
  for (size_t n = 2; n < 4; ++n) site.servers[n].has_time = true;
  for (int step = 0; step < 20; ++step) {
    site.run(500ms);
    for (const FakeHost& host : site.hosts) {
      ASSERT_EQ(host.agent.published().era.id, 2);
      ASSERT_GE(site.span(host).value_or(Span{}).half_width(), 5ms);
    }
  }
}

TEST(Safety, NoSpanIsCarriedIntoALaterEra) {
  Site site(3, 1);
  site.servers[0].era.id = 2;
  site.servers[1].up = site.servers[2].up = false;
  site.run(2s);
  EXPECT_EQ(site.hosts[0].agent.published().era.id, 2);
  EXPECT_FALSE(site.span(site.hosts[0]));
}

TEST(Safety, AnOffsetFromUtcEndsWithItsEra) {
  Site site(3, 1);
  const Agent& agent = site.hosts[0].agent;
  for (FakeServer& server : site.servers) server.utc = UtcOffset{site.truth(), 7s, 7s};
  site.run(1s);
  ASSERT_EQ(agent.utc(), site.servers[0].utc);
  for (FakeServer& server : site.servers) {
    server.era.id = 2;
    server.utc.reset();
  }
  site.run(1s);
  ASSERT_EQ(agent.published().era.id, 2);
  EXPECT_EQ(agent.utc(), UtcOffset::unknown({}));
}

// At each feature level on either side of own scopes.
class Strays : public testing::TestWithParam<uint32_t> {
 protected:
  static bool own_scopes() { return GetParam() >= kOwnScopesLevel; }
  // In all scopes that strays can steer. A site's voters let no second history arise.
  static void go_astray(FakeServer& server, uint64_t era) {
    server.changes = {};
    server.wants_handback = true;
    if (own_scopes()) server.own_eras[Scope::site] = server.era;
    server.era.id = era;
    (own_scopes() ? server.cluster_error : server.error) = 1s;
  }
};

INSTANTIATE_TEST_SUITE_P(Levels, Strays, testing::Values(kOwnScopesLevel - 1, kOwnScopesLevel));

TEST_P(Strays, AServerThatLacksASavedChangeIsNeitherBelievedNorToldTheTime) {
  Site site(3, 20, GetParam());
  for (FakeServer& server : site.servers) server.changes = {4, 4};
  site.run(1s);
  FakeServer& stray = site.servers[0];
  go_astray(stray, 2);
  stray.oscillator = 2;
  // While it gives the site's time it keeps its turns, as a liar does.
  EXPECT_TRUE(healthy(site.run(5s), (own_scopes() ? 2 : 1) * kHealthyWidth));
  site.servers[1].up = site.servers[2].up = false;
  EXPECT_EQ(site.run(30s).wrong, 0);
  ASSERT_FALSE(stray.handbacks.empty());
  for (const Handback& handback : stray.handbacks) {
    if (handback.echo_replied.value_or(Instant{}).oscillator != stray.oscillator) continue;
    ASSERT_TRUE(own_scopes());
    ASSERT_EQ(handback.times.cluster().echo_latest, ClusterTime{});
  }
}

// The founder is back on its first disk, and lists itself as the only server.
struct RetiredFounder : World {
  RetiredFounder() {
    add_servers("a", 1);
    const auto first_roster = roster();
    add_servers("a", 3);
    remove_server(0);
    for (FakeServer& server : servers) server.changes = {4, 4};
    FakeServer& founder = servers[0];
    founder.is_member = true;
    founder.own_roster = first_roster;
    founder.changes = {};
    founder.era.id = 2;
    founder.error = 1s;
  }
};

TEST(Safety, ARetiredFounderDoesNotCaptureNewHosts) {
  RetiredFounder world;
  world.add_hosts("a", 100);
  EXPECT_EQ(world.run(1s).wrong, 0);
  EXPECT_TRUE(healthy(world.run(20s)));
}

TEST(Safety, HostsThatReachedOnlyARetiredFounderLeaveItOnceASeedAnswers) {
  RetiredFounder world;
  world.servers[1].reachable = world.servers[2].reachable = false;
  world.add_hosts("a", 20);
  world.run(3s);
  ASSERT_EQ(world.hosts_in(AgentState::unmasked), 20);
  world.servers[1].reachable = world.servers[2].reachable = true;
  world.run(6s);
  EXPECT_TRUE(healthy(world.run(5s)));
}

TEST(Safety, FreshRandomnessGivesOtherNoncesToACopyOfAnAgent) {
  const auto setup = std::make_shared<AgentSetup>();
  setup->keys.ring.resize(1);
  setup->seeds.resize(1);
  const auto first_request = [&](uint64_t entropy) {
    Agent agent(setup, 7, {1, {}});
    agent.stir(entropy);
    Outbox out;
    agent.on_timer({1, {}}, out);
    return out.at(0).bytes;
  };
  EXPECT_EQ(first_request(1), first_request(1));
  EXPECT_NE(first_request(1), first_request(2));
}

TEST(Safety, AHostLeavesTheEraOfServersThatLackedASavedChange) {
  Site site(3, 5);
  for (FakeServer& server : site.servers) server.era.id = 2;
  site.run(1s);
  ASSERT_EQ(site.hosts[0].agent.published().era.id, 2);
  for (FakeServer& server : site.servers) {
    server.era = kEra;
    server.changes = {2, 2};
  }
  site.run(1s);
  EXPECT_EQ(site.hosts[0].agent.published().era.id, 1);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST_P(Strays, ARestartedAgentStillShunsAStrayAndTellsItWhy) {
  Site site(3, 5, GetParam());
  for (FakeServer& server : site.servers) server.changes = {4, 4};
  site.run(1s);
  for (FakeServer& server : site.servers) go_astray(server, kEra.id);
  for (FakeHost& host : site.hosts) site.restart(host);
  EXPECT_TRUE(healthy(site.run(3s), 2ms));
  ASSERT_FALSE(site.servers[0].handbacks.empty());
  EXPECT_EQ(site.servers[0].handbacks.front().heard.changes, 4);
}

TEST(Safety, ARestartedAgentStillLeavesTheEraOfStrays) {
  Site site(3, 5);
  for (FakeServer& server : site.servers) server.era.id = 2;
  site.run(1s);
  for (FakeServer& server : site.servers) {
    server.era = kEra;
    server.changes = {2, 2};
  }
  for (FakeHost& host : site.hosts) site.restart(host);
  site.run(1s);
  EXPECT_EQ(site.hosts[0].agent.published().era.id, 1);
}

TEST_P(Strays, AClusterRestoredWholeIsBelievedOnceTheSpanIsOfNoUse) {
  Site site(3, 1, GetParam());
  for (FakeServer& server : site.servers) server.changes = {4, 4};
  site.run(1s);
  for (FakeServer& server : site.servers) server.changes = {};
  site.run(700s);
  EXPECT_EQ(site.hosts_in(own_scopes() ? AgentState::synced : AgentState::coasting), 1);
  EXPECT_GT(site.span(site.hosts[0]).value().half_width(), 240ms);
  site.run(20s);
  EXPECT_EQ(site.hosts_in(AgentState::synced), 1);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST(Safety, AChangeThatWasNeverSavedIsHeldAgainstNobody) {
  Site site(3, 20);
  site.servers[0].changes = {1, 0};
  EXPECT_TRUE(healthy(site.run(2s)));
  site.servers[0].up = false;
  EXPECT_TRUE(healthy(site.run(5s)));
}

TEST(Safety, ANewOscillatorDropsTheSpanAndSyncsAtOnce) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  host.oscillator = 2;
  host.offset -= 100us;
  site.wake(host);
  site.run(1ns);
  EXPECT_FALSE(site.span(host));
  site.run(200us);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST(Safety, AHandbackCoversAStepOfTheWallClock) {
  Site site(3, 1);
  for (FakeServer& server : site.servers) {
    server.has_time = false;
    server.wants_handback = true;
  }
  site.hosts[0].wall_steps = 100ms;
  site.run(1s);
  for (const FakeServer& server : site.servers) {
    ASSERT_FALSE(server.handbacks.empty());
    EXPECT_GT(server.handbacks.back().times.cluster().span.half_width(), 50ms);
  }
}

// Its count of the hosts' votes, and its watch before an operator's word, would miss that host.
TEST(Safety, AServerThatWantsTheHostsTimeIsAskedInEveryRound) {
  for (size_t wanting = 0; wanting < 3; ++wanting) {
    Site site(3, 1);
    FakeServer& server = site.servers[wanting];
    server.wants_handback = true;
    site.run(2s);
    for (int round = 0; round < 20; ++round) {
      server.requests = 0;
      site.run(Settings{}.host_poll * 5 / 4);
      EXPECT_GT(server.requests, 0) << wanting << " in round " << round;
    }
  }
}

TEST(Safety, AWideAnswerDoesNotDisproveAStepOfTheWallClock) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  for (FakeServer& server : site.servers) server.oscillator = 2;  // their counters tell nothing
  site.loss = 1;
  site.run(1s);
  host.offset -= 20ms;  // it was frozen
  host.wall_steps = 20ms;
  for (FakeServer& server : site.servers) server.half_width = 50ms;
  site.loss = 0;
  site.run(1s);
  EXPECT_EQ(site.run(2s).wrong, 0);
}

TEST(Safety, AStepOfEveryHostsWallClockCostsARoundTripAndNoStorm) {
  Site site(3, 500);
  const uint64_t usual = site.run(1s).requests;
  for (FakeHost& host : site.hosts) {
    host.wall_steps = 4s;
    EXPECT_GT(site.span(host).value().half_width(), 2s);
    site.wake(host);
  }
  EXPECT_LT(site.run(1ms).requests, 2.1 * 500);
  for (int slice = 0; slice < 10; ++slice) {
    const Seen seen = site.run(100ms);
    EXPECT_TRUE(healthy(seen));
    EXPECT_LT(seen.requests, usual / 10 * 3 / 2);
  }
}

TEST(Safety, AWideAnswerNarrowsTheCoverOfALongerStepOfTheWallClock) {
  Site site(3, 5);
  for (FakeServer& server : site.servers) server.half_width = 15ms;
  for (FakeHost& host : site.hosts) host.wall_steps = 4s;
  site.run(300ms);
  EXPECT_TRUE(healthy(site.run(2s), 15ms + kHealthyWidth));
}

TEST(Safety, NoTimerEndsTheDoubtAfterAStepOfTheWallClock) {
  Site site(3, 5);
  site.loss = 1;
  for (FakeHost& host : site.hosts) {
    host.offset -= 20ms;  // it was frozen
    host.wall_steps = 20ms;
  }
  EXPECT_EQ(site.run(60s).wrong, 0);
}

TEST(Safety, ARestartedAgentKnowsOfAnUntestedStepOfTheWallClock) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  host.offset -= 20ms;
  host.wall_steps = 20ms;
  for (FakeServer& server : site.servers) server.half_width = 50ms;
  site.restart(host);
  site.run(1s);
  EXPECT_EQ(site.run(2s).wrong, 0);
}

TEST(Safety, AnAgentThatCannotNameItsMachineSaysNothingOfItsWallClock) {
  for (const bool hidden : {false, true}) {
    Site site(3, 1);
    if (hidden) site.hide_machine(site.hosts[0]);
    site.servers[0].wants_handback = true;
    site.run(2s);
    ASSERT_FALSE(site.servers[0].handbacks.empty());
    EXPECT_EQ(site.servers[0].handbacks.back().wall_clock,
              hidden ? WallClock::unsaid : WallClock::steady);
  }
}

TEST(Safety, ARestartedAgentKeepsNoSpanAcrossStepsThatItDidNotSee) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  site.loss = 1;
  site.run(1s);
  host.offset -= 200ms;  // it was frozen
  host.wall_steps = -1s + 200ms;
  site.restart(host);
  site.run(1s);
  EXPECT_FALSE(site.span(host));
  site.loss = 0;
  site.run(2s);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST(Safety, APartingCarriesTheSpanOverWhicheverClockJumped) {
  Site site(3, 1);
  site.loss = 1;
  FakeHost& host = site.hosts[0];
  const Instant before = site.instant(host);
  host.oscillator = 2;
  host.offset += 3ms;
  host.agent.on_parting({before, site.instant(host), 0ms, 3ms});
  site.wake(host);
  const Seen seen = site.run(100ms);
  EXPECT_TRUE(healthy(seen, 2ms));
  EXPECT_GT(seen.widest, 1500us);
}

TEST(Safety, AClockThatPartsAllTheTimeCausesNoFlood) {
  Site site(3, 1);
  uint64_t requests = 0;
  for (int parting = 0; parting < 1000; ++parting) {
    ++site.hosts[0].oscillator;
    site.wake(site.hosts[0]);
    requests += site.run(1ms).requests;
  }
  EXPECT_LT(requests, 60);
}

TEST(Safety, ARestartKeepsTheSpanOnlyOnTheSameOscillator) {
  Site site(3, 2);
  site.loss = 1;
  site.hosts[1].oscillator = 2;
  for (FakeHost& host : site.hosts) site.restart(host);
  EXPECT_EQ(site.run(1s).wrong, 0);
  EXPECT_TRUE(site.span(site.hosts[0]));
  EXPECT_FALSE(site.span(site.hosts[1]));
}

TEST(Safety, KeysRotateWithNoOutage) {
  Site site(3, 10);
  const Key old{1, {1, 2, 3}};
  const Key next{2, {4, 5, 6}};
  for (const KeyRing& ring : {KeyRing{old, next}, KeyRing{next, old}, KeyRing{next}}) {
    for (const bool on_hosts : {true, false}) {
      site.set_keys(ring, on_hosts);
      EXPECT_TRUE(healthy(site.run(500ms)));
    }
  }
}

TEST(Report, ThePartsAddUpAndEachSourceHasItsVerdict) {
  Site site(4, 1);
  site.servers[0].has_time = false;
  site.servers[1].up = false;
  site.run(60s);
  const FakeHost& host = site.hosts[0];
  const auto notes = decode<AgentNotes>(encode(AgentNotes{.report = host.agent.report()}));
  const HostWidth width = notes.value_or(AgentNotes{}).report.width.cluster();
  EXPECT_EQ(width.total(),
            host.agent.published().times.cluster().estimate.value_or(Estimate{}).span.half_width() +
                kReadMargin);
  EXPECT_EQ(width.server.geography, 20us);
  EXPECT_TRUE(width.hop >= 20us && width.hop < 50us);
  EXPECT_EQ(verdict_on(site.servers[0], host), Verdict::no_time);
  EXPECT_EQ(verdict_on(site.servers[1], host), Verdict::silent);
  EXPECT_EQ(verdict_on(site.servers[2], host), Verdict::used);
}

}  // namespace
}  // namespace sc::test
