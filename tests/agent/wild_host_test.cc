// All of a host's clocks go wrong, by less than a round trip can prove.

#include "site.h"

namespace sc::test {
namespace {

// Exact servers, and all delay on the requests. Only the margin then covers a clock that gains.
struct Lopsided : World {
  Lopsided(Duration round_trip, size_t server_count, double slew_ppm = 0) {
    lan = round_trip / 2;
    outbound = 1;
    cluster_ppm = slew_ppm;
    servers_ppm = 99.9;
    add_servers("a", server_count);
    for (FakeServer& server : servers) {
      server.half_width = {};
      server.anchor = true;
    }
    add_hosts("a", 40);
    run(5s);
  }
  void set_rates(double ppm) {
    for (FakeHost& host : hosts) set_rate(host, ppm);
  }
};

TEST(WildHost, ARateFarBelowTheRoundTripIsReportedFromItsStartToItsEnd) {
  for (const size_t count : {1, 3}) {
    Lopsided world(60ms, count);
    const ClusterTime began = world.truth();
    world.set_rates(1500);
    world.run(3s);
    world.set_rates(0);
    const ClusterTime ended = world.truth();
    world.run(700ms);
    for (const FakeHost& host : world.hosts) {
      const AgentReport report = host.agent.report();
      ASSERT_GT(report.counts.jumps, 0);
      EXPECT_LT(report.doubt.stamps().earliest, began + 400ms);
      EXPECT_GT(report.doubt.stamps().latest, ended - 200ms);
    }
    EXPECT_LE(world.run(2s).worst, kReadMargin);
  }
}

TEST(WildHost, ASlowRateIsReportedThoughServersShowItInDifferentRounds) {
  Lopsided world(400us, 3);
  world.set_rates(360);
  world.run(10s);
  for (const FakeHost& host : world.hosts) EXPECT_GT(host.agent.counts().jumps, 0);
}

// No server can prove these rates wrong, and cluster time is at its slowest.
TEST(WildHost, AnUnprovableRateErrsByNoMoreThanOneRoundOfIt) {
  for (const double ppm : {130.0, 190.0, 290.0}) {
    Lopsided world(2ms, 3, -249);
    world.jitter = {};
    world.set_rates(ppm);
    const auto one_round = std::chrono::duration_cast<Duration>(220ms * (ppm - 100) * 1e-6);
    EXPECT_LE(world.run(20s).worst, one_round + kReadMargin) << ppm;
    world.set_rates(99.9);
    world.run(1s);
    EXPECT_LE(world.run(2s).worst, kReadMargin) << ppm;
  }
}

// The slow counter shortens round trips too, so the last exchange that it timed is too narrow.
TEST(WildHost, NoEdgeFromTheLastWildRoundIsKept) {
  for (const Duration length : {1000ms, 1070ms, 1140ms}) {
    Lopsided world(60ms, 3);
    world.outbound = 0;
    world.run(5s);
    world.set_rates(-150'000);
    world.run(length);
    world.set_rates(0);
    world.run(700ms);
    EXPECT_LE(world.run(2s).worst, kReadMargin);
  }
}

TEST(WildHost, AFloorShowsASmallerJump) {
  World world;
  world.add_servers("a", 3);
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 4800us}}; });
  world.add_hosts("edge", 20);
  world.run(2s);
  for (FakeHost& host : world.hosts) host.offset += 1ms;
  world.run(250ms);
  for (const FakeHost& host : world.hosts) EXPECT_EQ(host.agent.counts().jumps, 1);
}

TEST(SoundHost, DoubtsNothingWhenRoutesFlipOrJitterComesAndGoes) {
  Lopsided world(15ms, 3);
  const auto step = [&] {
    const Seen seen = world.run(400ms);
    EXPECT_EQ(seen.wrong + seen.growth + seen.blank, 0);
  };
  for (int again = 0; again < 5; ++again) {
    for (const Duration jitter : {5us, 2000us, 5us, 300us, 30'000us}) {
      world.jitter = jitter;
      for (const double share : {0.5, 0.0, 0.0, 1.0, 1.0}) {
        world.outbound = share;
        step();
      }
    }
  }
  EXPECT_EQ(world.total(&AgentCounts::jumps), 0);
}

TEST(SoundHost, DoubtsNothingWhileAQueueFillsOrDrains) {
  Lopsided world(2ms, 3);
  for (const Duration change : {100us, -100us}) {
    for (int step = 0; step < 50; ++step) {
      world.lan += change;
      EXPECT_EQ(world.run(100ms).wrong, 0);
    }
  }
  EXPECT_EQ(world.total(&AgentCounts::jumps), 0);
}

// The servers are exact, requests take all the delay, and cluster time runs against the error.
TEST(WildHost, AnEdgeThatJitterNeverBettersGivesWayInTheEnd) {
  for (const Duration jump : {250us, 500us, 1000us}) {
    World world;
    world.lan = 30ms;
    world.jitter = 300us;
    world.outbound = 1;
    world.cluster_ppm = -249;
    world.add_servers("a", 3);
    for (FakeServer& server : world.servers) server.half_width = {};
    world.add_hosts("a", 100);
    for (FakeHost& host : world.hosts) world.set_rate(host, 99.9);
    world.run(10s);
    for (FakeHost& host : world.hosts) host.offset += jump;
    world.run(4s);
    EXPECT_LE(world.run(10s).worst, kReadMargin) << jump.count();
  }
}

}  // namespace
}  // namespace sc::test
