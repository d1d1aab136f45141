// Whom a host asks and when: the width and the traffic that result.

#include <algorithm>

#include "site.h"

namespace sc::test {
namespace {

// The largest server's share of requests over `length`, against an even share.
double unevenness(World& world, Duration length) {
  for (FakeServer& server : world.servers) server.requests = 0;
  const Seen seen = world.run(length);
  const auto [least, most] = std::ranges::minmax_element(world.servers, {}, &FakeServer::requests);
  return static_cast<double>((most->requests - least->requests) * world.servers.size()) /
         static_cast<double>(seen.requests);
}

TEST(Polling, AColdHostWithOneSeedReadsAfterTwoRoundTrips) {
  World world;
  world.add_servers("a", 5);
  world.add_hosts("a", 100);
  world.set_seeds({0});
  EXPECT_EQ(world.run(1ms).requests, 300);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 100);
}

TEST(Polling, AColdHostAsksEachOtherSeedOnce) {
  World world;
  world.add_servers("a", 5);
  world.add_hosts("a", 100);
  EXPECT_EQ(world.run(1ms).requests, 500);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 100);
}

// That is 100 ms to find a seed, and three tries of the others.
TEST(Polling, AColdHostReadsSoonDespiteDeadSeeds) {
  World world;
  world.add_servers("a", 5);
  world.servers[0].up = world.servers[1].up = false;
  world.add_hosts("a", 200);
  world.run(400ms);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 200);
}

TEST(Polling, TwentyThousandColdHostsReadWithinATenthOfASecondOfTheReportOnTheirSeeds) {
  World world;
  world.add_servers("a", 12);
  for (FakeServer& server : world.servers) {
    server.cost = 6us;
    server.unheard.emplace();
    server.heard_within = 100ms;
  }
  world.add_hosts("a", 20'000);
  const Seen seen = world.run(300ms);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 20'000);
  EXPECT_LT(seen.requests, 6 * 20'000);
}

TEST(Polling, HostsSpreadEvenlyAndSendTwoRequestsARound) {
  Site site(12, 1000);
  const Seen seen = site.run(2s);
  EXPECT_TRUE(healthy(seen));
  EXPECT_NEAR(static_cast<double>(seen.requests), 20'000, 400);
  EXPECT_LT(unevenness(site, 2s), 0.35);
}

TEST(Polling, HostsThatStartTogetherDoNotAskTogether) {
  Site site(3, 500);
  for (int slice = 0; slice < 10; ++slice) EXPECT_LT(site.run(20ms).requests, 170);
}

TEST(Polling, AHostMaySetItsOwnRate) {
  World world;
  world.add_servers("a", 3);
  world.add_hosts("a", 1, 20ms);
  world.run(1s);
  const Seen seen = world.run(1s);
  EXPECT_TRUE(healthy(seen, 70us));
  EXPECT_NEAR(static_cast<double>(seen.requests), 100, 10);
}

TEST(Polling, HostsFollowTheClustersRate) {
  Site site(3, 20);
  site.change_settings([](Settings& settings) { settings.host_poll = 50ms; });
  site.run(1s);
  EXPECT_NEAR(static_cast<double>(site.run(1s).requests), 800, 40);
}

class DeadServer : public testing::TestWithParam<size_t> {};

TEST_P(DeadServer, CostsAFewMillisecondsAndUnderATenthMoreRequests) {
  Site site(GetParam(), 500);
  const auto normal = static_cast<double>(site.run(1s).requests);
  site.servers[0].up = false;
  for (int second = 0; second < 3; ++second) {
    const Seen seen = site.run(1s);
    EXPECT_TRUE(healthy(seen));
    EXPECT_LT(seen.oldest, 216ms);
    EXPECT_NEAR(static_cast<double>(seen.requests), normal, normal / 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Polling, DeadServer, testing::Values(3, 4, 5, 12));

TEST(Polling, AServerThatReturnsGetsItsShareBack) {
  Site site(4, 300);
  site.servers[0].up = false;
  site.run(2s);
  site.servers[0].up = true;
  site.run(30s);
  EXPECT_LT(unevenness(site, 3s), 0.3);
}

TEST(Polling, LostPacketsCostATimeoutNotARound) {
  Site site(5, 200);
  site.loss = 0.005;
  const Seen seen = site.run(5s);
  EXPECT_TRUE(healthy(seen));
  EXPECT_LT(seen.oldest, 230ms);
}

TEST(Polling, NoLossRateMultipliesTraffic) {
  for (const double loss : {0.1, 0.3, 0.6, 1.0}) {
    Site site(5, 100);
    site.loss = loss;
    const Seen seen = site.run(5s);
    EXPECT_LT(seen.requests, 5000 * 1.31) << loss;
    EXPECT_EQ(seen.wrong + seen.growth, 0);
  }
}

TEST(Polling, AWideServerIsPassedOver) {
  Site site(4, 100);
  site.servers[1].half_width = 3ms;
  EXPECT_TRUE(healthy(site.run(10s)));
}

TEST(Polling, TransmitStampsTakeTheSendersDelayOut) {
  Site site(3, 20);
  site.send_delay = 2ms;
  EXPECT_TRUE(healthy(site.run(3s)));
}

TEST(Polling, HostsBackOffAndReturnAfterAnOutage) {
  Site site(12, 100);
  for (FakeServer& server : site.servers) server.up = false;
  site.run(3s);
  const Seen outage = site.run(60s);
  EXPECT_LT(outage.requests, 100 * 60 * 5);
  EXPECT_EQ(outage.wrong, 0);
  EXPECT_EQ(site.hosts_in(AgentState::coasting), 100);
  EXPECT_TRUE(site.hosts[0].agent.lost());
  for (FakeServer& server : site.servers) server.up = true;
  site.run(700ms);
  EXPECT_TRUE(healthy(site.run(2s)));
}

TEST(Polling, HostsFindTheLastTwoServersOfALargeSite) {
  Site site(16, 50);
  for (size_t n = 2; n < 16; ++n) site.servers[n].up = false;
  site.run(30s);
  EXPECT_EQ(site.hosts_in(AgentState::synced), 50);
}

TEST(Polling, HostsFollowAMembershipThatLeavesTheirSeedsBehind) {
  Site site(3, 50);
  for (size_t old = 0; old < 3; ++old) {
    site.add_servers("a", 1);
    site.remove_server(old);
    site.servers[old].up = false;
    EXPECT_TRUE(healthy(site.run(500ms), 2 * kHealthyWidth));
  }
  EXPECT_TRUE(healthy(site.run(2s)));
  EXPECT_EQ(site.hosts_in(AgentState::synced), 50);
}

TEST(Polling, HostsSlowDownToWhatTheServersCanServe) {
  Site site(3, 600);
  for (FakeServer& server : site.servers) server.cost = 700us;  // 1,430 a second; asked for 2,000
  site.run(4s);
  for (int second = 0; second < 5; ++second) {
    const Seen seen = site.run(1s);
    EXPECT_TRUE(healthy(seen, 500us));
    EXPECT_NEAR(static_cast<double>(seen.requests), 3000, 200);
  }
  for (FakeServer& server : site.servers) server.cost = {};
  site.run(2s);
  EXPECT_TRUE(healthy(site.run(1s)));
}

TEST(Polling, ADeepOverloadSettlesWithoutSwinging) {
  Site site(3, 600);
  for (FakeServer& server : site.servers) server.cost = 1200us;
  site.run(12s);
  std::array<uint64_t, 8> seconds{};
  for (uint64_t& requests : seconds) {
    const Seen seen = site.run(1s);
    EXPECT_TRUE(healthy(seen, 500us));
    EXPECT_NEAR(static_cast<double>(seen.requests), 1750, 150);  // 70% of what they can serve
    requests = seen.requests;
  }
  const auto [least, most] = std::ranges::minmax(seconds);
  EXPECT_LT(most - least, most / 8);
}

TEST(Polling, PacedHostsKeepOffAServerWithASlowPath) {
  World world;
  world.add_servers("a", 6);
  for (FakeServer& server : world.servers) {
    server.anchor = true;
    server.cost = 2400us;
  }
  world.servers[0].detour = 2ms;
  world.add_hosts("a", 600);
  world.run(20s);
  world.servers[0].requests = 0;
  const Seen seen = world.run(10s);
  EXPECT_TRUE(healthy(seen, 1ms));
  EXPECT_LT(world.servers[0].requests, seen.requests / 6 / 2);  // half of an even share
}

TEST(Polling, HostsLeaveOneBusyServerAndKeepTheirRate) {
  Site site(6, 300);
  site.servers[0].cost = 4ms;
  site.run(5s);
  site.servers[0].requests = 0;
  EXPECT_TRUE(healthy(site.run(5s)));
  EXPECT_LT(site.servers[0].requests, 5 * 250);
}

TEST(Polling, AHostWithALongPollAsksEveryServerOftenWhileTheyWantItsTime) {
  World world;
  world.add_servers("a", 5);
  world.add_hosts("a", 1, 15s);
  world.run(5s);
  for (FakeServer& server : world.servers) {
    server.wants_handback = true;
    server.half_width = 100ms;
  }
  world.run(16s);
  for (FakeServer& server : world.servers) server.handbacks.clear();
  world.run(1s);
  EXPECT_EQ(world.hosts[0].agent.report().poll, 15s) << "servers judge its silence by this";
  for (FakeServer& server : world.servers) {
    EXPECT_FALSE(server.handbacks.empty());
    server.wants_handback = false;
    server.half_width = 20us;
  }
  world.run(5s);
  EXPECT_LT(world.run(10s).requests, 10);
}

TEST(Polling, HostsThatGetNoReplyBackOffOnlyOnceTheyHavePassedThePromise) {
  Site site(3, 100);
  site.loss = 1;
  site.run(3s);
  const Seen within = site.run(10s);
  EXPECT_LT(within.widest, kPromisedHalfWidth);
  EXPECT_GT(within.requests, 100 * 10 * 11);
  EXPECT_LT(within.requests, 100 * 10 * 12);
  site.run(2s);
  EXPECT_LT(site.run(10s).requests, 100 * 10 * 4);
}

// The two that are left have long round trips, and all of the dead have short ones.
TEST(Polling, HostsThatGetNoReplyTurnToSlowServersWithinAFewRounds) {
  World world;
  world.add_servers("a", 5);
  for (const size_t slow : {3, 4}) world.servers[slow].detour = 2ms;
  world.add_hosts("a", 50);
  world.run(20s);
  for (const size_t dead : {0, 1, 2}) world.servers[dead].up = false;
  world.run(300ms);
  world.loss = 1;
  world.run(600ms);
  world.loss = 0;
  world.run(1200ms);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 50);
}

}  // namespace
}  // namespace sc::test
