#include <gmock/gmock.h>

#include "world.h"

namespace sc::test {
namespace {

using testing::Each;
using testing::Lt;

// The longest round trip is 16 ms, so no site can be narrower than 4 ms for all.
class Regional : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { world.run(20s); }
  void TearDown() override { EXPECT_LE(world.worst_excess(), 0.01); }
  // In microseconds, which print readably.
  std::vector<int64_t> widest(Duration length) {
    std::vector<int64_t> all;
    for (const Duration width : world.run(length)) all.push_back(width / 1us);
    return all;
  }

  World world{
      one_way(4, {{{0, 1}, 1}, {{0, 2}, 6}, {{1, 2}, 6}, {{0, 3}, 15}, {{1, 3}, 15}, {{2, 3}, 16}}),
      0, GetParam()};
};

TEST_P(Regional, SitesShareTheLongestRoundTrip) { EXPECT_THAT(widest(20s), Each(Lt(4080))); }

TEST_P(Regional, AFavouredSiteLeavesItAllToTheFarOne) {
  world.favour(0);
  world.run(80s);
  const auto widths = widest(5s);
  EXPECT_LT(widths[0], 30);  // a quarter of its own round trip, and a frame's drift
  EXPECT_GT(widths[3], 7400);
}

TEST_P(Regional, ATakeoverShowsAsLessThanFiftyMicroseconds) {
  const Duration before = world.half_width(3);
  world.steering = false;
  EXPECT_LT((world.run(300ms)[3] - before) / 1us, 50);
}

TEST_P(Regional, AnAnchorsDeathCostsLittle) {
  world.kill_anchor(3);
  EXPECT_THAT(widest(10s), Each(Lt(4150)));
}

TEST_P(Regional, ASiteThatWasCutOffReturnsAtOnce) {
  world.cut_off = {3};
  auto widths = widest(30s);
  widths.pop_back();
  EXPECT_THAT(widths, Each(Lt(4150)));
  world.cut_off.clear();
  world.run(100ms);
  EXPECT_THAT(widest(5s), Each(Lt(4300)));
}

TEST_P(Regional, TheFirstFrameAfterALongGapIsNarrow) {
  world.steering = false;
  EXPECT_GT(widest(120s)[0], 30'000);
  world.steering = true;
  world.run(100ms);
  EXPECT_THAT(widest(5s), Each(Lt(4400)));
}

TEST_P(Regional, AFarSiteThatRebootedReturnsOnAHostsSpan) {
  world.cut_off = {3};
  world.run(60s);
  world.reboot(3);
  world.cut_off.clear();
  world.run(100ms);
  EXPECT_THAT(widest(5s), Each(Lt(4400)));
}

TEST_P(Regional, AFormerAnchorsPinsEarnCreditForAGapToo) {
  world.kill_anchor(0);
  world.run(5s);
  world.steering = false;
  world.run(60s);
  for (size_t site = 0; site < 4; ++site) world.reboot(site);
  world.steering = true;
  world.run(200ms);
  EXPECT_THAT(widest(5s), Each(Lt(4400)));
}

TEST_P(Regional, ASiteThatReturnsWidensNoOther) {
  // Unequal one-way delays, so that the best places for three sites are not the best for four.
  world = World(
      one_way(4, {{{0, 1}, 1}, {{0, 2}, 6}, {{1, 2}, 6}, {{0, 3}, 15}, {{1, 3}, 15}, {{2, 3}, 16}},
              0.6),
      0, GetParam());
  world.wall_error = 1s;
  world.run(20s);
  world.wall_error = 2s;
  const auto before = widest(10s);
  world.cut_off = {3};
  world.run(30s);
  world.cut_off.clear();
  world.run(100ms);
  const auto after = widest(10s);
  for (size_t site = 0; site < 4; ++site) EXPECT_LT(after[site] - before[site], 100) << site;
}

TEST_P(Regional, ALiarOfAnySizeOrRateCostsTheOthersLittle) {
  world.liars = true;
  for (const auto& [jump, ppm] : std::vector<std::pair<Duration, double>>{{50us, 100},
                                                                          {-2ms, 100},
                                                                          {1h, -100},
                                                                          {0s, 150},
                                                                          {0s, -300},
                                                                          {0s, 1000},
                                                                          {0s, -20'000}}) {
    world.lie(3, jump, ppm);
    // Servers would have outvoted it by then, and the steerer stopped pinning it.
    EXPECT_THAT(widest(2s), Each(Lt(4250))) << jump.count() << " ns, " << ppm << " ppm";
    EXPECT_LT(world.frame().horizon - world.frame().highest_pin(Scope::cluster, kClusterScope), 2s);
    world.lie(3, 0s, 100);
    EXPECT_THAT(widest(20s), Each(Lt(4250))) << jump.count() << " ns, " << ppm << " ppm";
  }
}

TEST_P(Regional, TimeFollowsTheWallClocks) {
  world.wall_error = 5ms;
  // Catching up at full lean may cost 0.1 ms; keeping up costs nothing.
  EXPECT_THAT(widest(400s), Each(Lt(4200)));
  EXPECT_THAT(widest(50s), Each(Lt(4080)));
  EXPECT_LT(std::chrono::abs(world.ahead_of_wall()) / 1us, 1400);
}

TEST_P(Regional, TimeStaysWithTheWallClocksWhileASiteIsAbsent) {
  world.run(60s);
  world.cut_off = {1, 2, 3};  // the three counters that are left may all drift one way
  world.run(300s);
  EXPECT_LT(std::chrono::abs(world.ahead_of_wall()) / 1us, 1400);
  world.cut_off = {3};
  world.wall_error = 3ms;
  world.run(300s);
  EXPECT_LT(std::chrono::abs(world.ahead_of_wall()) / 1us, 1400);
}

TEST_P(Regional, TimeClosesOnTheWallClocksAtFiftyPpmWhileASiteIsAbsent) {
  world.wall_error = 1s;
  world.run(1s);
  world.cut_off = {3};
  world.run(10s);
  const Duration before = world.ahead_of_wall();
  world.run(100s);
  EXPECT_GT((world.ahead_of_wall() - before) / 1us, 4800);
}

// On a quick LAN a short outage leaves pins many times as wide as they need be. Leaning would use
// the slew that they need to narrow.
TEST(OneSite, TimeLeansTowardTheWallClocksOnlyOnceThePinsHaveNarrowed) {
  const auto time_after = [](Duration length, Duration wall_error) {
    World world{one_way(1, {}), 0, 1};
    world.jitter = world.local_delay = 2us;
    world.run(10s);
    world.steering = false;
    world.run(400ms);
    world.lose_frames();
    world.reboot(0);
    world.steering = true;
    world.wall_error = wall_error;
    world.run(length);
    return (world.ahead_of_wall() + wall_error) / 1us;
  };
  EXPECT_EQ(time_after(200ms, 3s), time_after(200ms, -3s));
  EXPECT_GT(time_after(10s, 3s), time_after(10s, -3s) + 500);
}

TEST(OneSite, ItsScopeStartsAgainFromTheWiderTime) {
  World world{one_way(1, {}), 0, 1};
  world.offset = 8ms;
  world.run(20s);
  world.reboot(0, false);
  world.lose_frames();
  world.run(500ms);
  EXPECT_LT(world.run(1s)[0], 8100us);
  world.run(600s);
  EXPECT_LT(world.run(1s)[0], 35us);
  EXPECT_LE(world.worst_excess(), 0.01);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Regional, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace sc::test
