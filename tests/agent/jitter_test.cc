// Anchors, and paths on which packets are late.

#include <algorithm>

#include "site.h"

namespace sc::test {
namespace {

// Twelve servers, of which the first three are exact anchors and the others a hop wider.
struct Anchored : World {
  Anchored(Duration delay, Duration mean_jitter, size_t host_count = 100) {
    lan = delay;
    jitter = mean_jitter;
    add_servers("a", 12);
    for (size_t n = 0; n < servers.size(); ++n) pin(n, n < 3);
    add_hosts("a", host_count);
  }
  void pin(size_t server, bool anchor) {
    servers[server].anchor = anchor;
    servers[server].half_width = anchor ? 0ns : lan + jitter + 100us;
  }
};

TEST(Anchors, HostsAskThemAndFollowWhenTheyChange) {
  Anchored world(20us, 5us);
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(5s), 130us));
  for (size_t n = 0; n < 6; ++n) world.pin(n, n >= 3);
  world.run(700ms);
  for (FakeServer& server : world.servers) server.requests = 0;
  const Seen seen = world.run(5s);
  EXPECT_TRUE(healthy(seen, 130us));
  for (size_t n = 3; n < 6; ++n) EXPECT_GT(world.servers[n].requests, seen.requests * 3 / 10);
}

TEST(Anchors, AHostThatWaitedForTheFirstFrameStartsOnThem) {
  Anchored world(20us, 5us);
  for (FakeServer& server : world.servers) server.has_time = server.anchor = false;
  world.run(1s);
  for (size_t n = 0; n < 12; ++n) {
    world.pin(n, n < 3);
    world.servers[n].has_time = true;
  }
  EXPECT_LT(world.run(1s).widest, 130us);
}

TEST(Jitter, OneSlowReplyBeforeTheFirstSpanDoesNotWidenIt) {
  World world;
  world.add_servers("a", 3);
  world.add_hosts("a", 10);
  for (FakeServer& server : world.servers) server.has_time = false;
  world.run(1s);
  world.servers[0].has_time = true;
  world.lan = 1ms;
  world.run(300ms);
  world.lan = 20us;
  for (FakeServer& server : world.servers) server.has_time = true;
  EXPECT_LT(world.run(1s).widest, 2 * kHealthyWidth);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 10);
}

TEST(Anchors, EveryServerHearsFromAHostInTheEnd) {
  Anchored world(20us, 5us, 1);
  world.run(60s);
  for (const FakeServer& server : world.servers) EXPECT_GT(server.requests, 0);
}

TEST(Anchors, HostsFindTheLastTwoServersOfTheirSiteWithinASecond) {
  for (const size_t left : {1, 2}) {
    Anchored world(20us, 5us);
    world.run(2s);
    for (size_t n = 0; n < 12 - left; ++n) world.servers[n].up = false;
    EXPECT_EQ(world.run(1s).wrong, 0);
    EXPECT_EQ(world.hosts_in(left == 1 ? AgentState::coasting : AgentState::synced), 100);
  }
}

// One round's worse answer would be over 2 ms wide once in a thousand times.
TEST(Jitter, TheBestEdgesOfSeveralRoundsAreKeptAtTenRequestsASecond) {
  Anchored world(550us, 500us);
  EXPECT_LT(world.run(2s).widest, 1500us);
  const Seen seen = world.run(30s);
  EXPECT_TRUE(healthy(seen, 1300us));
  EXPECT_LT(seen.requests, 100 * 30 * 10.1);
}

// One answer a round narrows a span, but only two test the one from before the step.
TEST(Jitter, AStepOfTheWallClockIsSoonTested) {
  Anchored world(550us, 500us, 20);
  world.run(10s);
  for (FakeHost& host : world.hosts) host.wall_steps = 20ms;
  world.run(2s);
  for (const FakeHost& host : world.hosts) EXPECT_FALSE(host.agent.report().untested);
}

TEST(Jitter, ALiarGainsNothingFromEarlierRoundsNorFromTheLiarBeforeIt) {
  for (const Duration error : std::vector<Duration>{700us, -700us, 2ms, -2ms}) {
    Anchored world(550us, 500us);
    world.run(5s);
    for (size_t liar = 0; liar < 3; ++liar) {
      world.servers[liar].error = error;
      EXPECT_EQ(world.run(3s).wrong, 0);
      world.servers[liar].error = {};
      EXPECT_EQ(world.run(2100ms).wrong, 0);
    }
  }
}

TEST(Jitter, LiarsOfTwoSitesDoNotBearEachOtherOut) {
  World world;
  for (const char* site : {"a", "b"}) world.add_servers(site, 3);
  for (const size_t liar : {0, 3}) world.servers[liar].error = 1500us;
  world.wan[{"edge", "a"}] = world.wan[{"edge", "b"}] = 1ms;
  world.add_hosts("edge", 100);
  for (int turn = 0; turn < 6; ++turn) {
    for (size_t n = 0; n < 6; ++n) world.servers[n].up = n / 3 == turn % 2U;
    EXPECT_EQ(world.run(3s).wrong, 0);
  }
}

// Each interface carries 2,500 requests a second, and would be asked for 5,000.
TEST(Jitter, HostsSlowDownUntilQueuesThatServersCannotSeeAreShort) {
  Anchored world(100us, 5us, 1500);
  for (size_t n = 3; n < 12; ++n) world.remove_server(n);
  for (FakeServer& server : world.servers) server.hidden_cost = 400us;
  world.run(15s);
  for (int second = 0; second < 10; ++second) {
    const Seen seen = world.run(1s);
    EXPECT_TRUE(healthy(seen, 3ms));
    EXPECT_LT(seen.requests, 3 * 2500 * 0.8);
  }
}

// All start in one instant, and a full queue delays every request by the same 40 ms.
TEST(Jitter, NoFirstSpanOfARushIsPastThePromisedWidth) {
  Anchored world(100us, 5us, 3000);
  for (size_t n = 3; n < 12; ++n) world.remove_server(n);
  for (FakeServer& server : world.servers) server.hidden_cost = 400us;
  EXPECT_LT(world.run(10s).widest, kPromisedHalfWidth);
  EXPECT_TRUE(healthy(world.run(5s), kPromisedHalfWidth));
}

TEST(Jitter, HostsSpillOverFromAnchorsWhoseInterfacesAreFull) {
  Anchored world(100us, 5us, 1500);
  for (FakeServer& server : world.servers) server.hidden_cost = 400us;
  world.run(15s);
  EXPECT_TRUE(healthy(world.run(10s), 1500us));
}

TEST(Jitter, TheWidestHostsAskMostAndTheMeanStaysAtTenASecond) {
  Anchored world(550us, 500us, 200);
  world.run(10s);
  const auto requests = [&](size_t first) {
    uint64_t sum = 0;
    for (size_t n = first; n < first + 20; ++n) sum += world.hosts[n].agent.counts().requests;
    return sum;
  };
  for (size_t host = 0; host < 20; ++host) world.hosts[host].jitter = 1ms;
  world.run(10s);
  const uint64_t wide = requests(0);
  const uint64_t narrow = requests(180);
  const Seen seen = world.run(30s);
  EXPECT_LE(seen.requests, 200 * 30 * 10);
  EXPECT_GT(seen.requests, 200 * 30 * 9.5);
  EXPECT_GT(requests(0) - wide, (requests(180) - narrow) * 3 / 2);
  EXPECT_GE(requests(180) - narrow, 20 * 30 * 5);
}

TEST(Jitter, AWideHostThatWaitsForItsProcessorAsksNoMoreThanItsShare) {
  Anchored world(550us, 500us, 200);
  for (size_t host = 0; host < 20; ++host) {
    world.hosts[host].jitter = 1ms;
    world.hosts[host].wake_delay = 3ms;
  }
  const auto requests = [&] {
    uint64_t sum = 0;
    for (size_t n = 0; n < 20; ++n) sum += world.hosts[n].agent.counts().requests;
    return sum;
  };
  world.run(10s);
  const uint64_t before = requests();
  world.run(20s);
  EXPECT_LT(requests() - before, 20 * 20 * 10);
  EXPECT_GE(requests() - before, 20 * 20 * 5);
}

TEST(Jitter, AHostThatCannotReachTheAimDoesNotFlood) {
  Anchored world(20us, 5us, 200);
  world.hosts[0].detour = 300us;
  world.run(10s);
  const uint64_t before = world.hosts[0].agent.counts().requests;
  world.run(10s);
  EXPECT_LT(world.hosts[0].agent.counts().requests - before, 10 * 25);
}

TEST(Jitter, ServersThatWidenInATakeoverCauseNoRequests) {
  Anchored world(20us, 5us, 500);
  world.run(10s);
  const auto usual = static_cast<double>(world.run(1s).requests);
  uint64_t requests = 0;
  for (int step = 0; step < 20; ++step) {
    for (FakeServer& server : world.servers) server.takeover += 7500ns;
    requests += world.run(50ms).requests;
  }
  EXPECT_LT(static_cast<double>(requests), usual * 1.03);
}

TEST(Jitter, ALongerRouteSlowsHostsOnlyForAMoment) {
  Anchored world(100us, 5us, 1500);
  world.run(2s);
  world.lan = 400us;
  world.run(6s);
  EXPECT_NEAR(static_cast<double>(world.run(1s).requests), 15'000, 1000);
}

TEST(Jitter, AFirstSpanThatOneLateReplySpoiledIsHeldBack) {
  World world;
  world.add_servers("a", 1);
  world.servers[0].hidden_cost = 40ms;
  world.add_hosts("a", 1);
  world.run(200ms);
  world.servers[0].hidden_cost = {};
  EXPECT_LT(world.run(1s).widest, kHealthyWidth);
  EXPECT_TRUE(healthy(world.run(1s)));
}

TEST(Jitter, ALossyNetworkKeepsASteadyWidth) {
  Anchored world(2ms, 400us, 20);
  world.loss = 0.2;
  world.run(10s);
  const Seen seen = world.run(300s);
  EXPECT_TRUE(healthy(seen, 5ms));
  EXPECT_EQ(world.hosts_in(AgentState::unmasked), 0);
}

// One server can't bear itself out, however often it is asked.
TEST(Jitter, AHostWhoseOtherFavouritesHaveDiedFindsASecondServer) {
  Anchored world(2ms, 400us, 20);
  world.add_servers("a", 1);
  world.servers[3].detour = 1ms;
  world.run(20s);
  world.servers[0].up = world.servers[1].up = false;
  world.run(3s);
  EXPECT_LT(world.run(30s).oldest, 1500ms);
}

}  // namespace
}  // namespace sc::test
