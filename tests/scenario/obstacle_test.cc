#include "scenario/obstacle.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::Key;

// Around nodes 0 and 1.
Obstacle obstacle(const Hindrance& hindrance, Direction direction = Direction::both) {
  return {{.direction = direction, .hindrance = hindrance}, {0, 1}, std::nullopt, 7};
}

TEST(Obstacle, FlowsSpreadEvenlyOverPathsByEachOfTheirFields) {
  Obstacle paths = obstacle({.paths = 4, .dead = 1, .longer = 2, .longer_by = 6ms});
  for (size_t field = 0; field < 4; ++field) {
    const auto flow = [field](uint16_t n) {
      const std::array<Crossing, 4> flows{{{0, 2, n, 1}, {0, 2, 1, n}, {0, 2U + n}, {2U + n, 0}}};
      return flows.at(field);
    };
    std::map<std::optional<Duration>, int> fates;
    for (uint16_t n = 0; n < 4000; ++n) {
      ++fates[paths.cross(flow(n), 0s)];
      ASSERT_EQ(paths.cross(flow(n), 1h), paths.cross(flow(n), 0s));
    }
    EXPECT_THAT(fates, ElementsAre(Key(std::nullopt), Key(0ms), Key(3ms), Key(6ms)));
    for (const auto& [fate, count] : fates) EXPECT_NEAR(count, 1000, 120);
  }
  EXPECT_FALSE(paths.severs(0, 2));
}

TEST(Obstacle, AnMtuDropsLargerPacketsAtTheTargetsBorder) {
  Obstacle mtu = obstacle({.mtu = 1200}, Direction::in);
  EXPECT_EQ(mtu.cross({.from = 2, .to = 0, .payload = 1172}, 0s), 0ns);
  EXPECT_FALSE(mtu.cross({.from = 2, .to = 0, .payload = 1173}, 0s));
  EXPECT_TRUE(mtu.cross({.from = 0, .to = 2, .payload = 1173}, 0s));
  EXPECT_TRUE(mtu.cross({.from = 1, .to = 0, .payload = 1173}, 0s));
  EXPECT_TRUE(mtu.cross({.from = 2, .to = 3, .payload = 1173}, 0s));
}

// How many pass, of one packet each millisecond for a second.
int passed(Obstacle& cap, NodeId from, NodeId to, Duration begins) {
  int count = 0;
  for (Duration at = begins; at < begins + 1s; at += 1ms)
    count += cap.cross({from, to}, at) == 0ns ? 1 : 0;
  return count;
}

TEST(Obstacle, ACapPassesItsBurstAndThenItsRateWithoutDelay) {
  const Hindrance hundred{.cap = Hindrance::Cap{100, 20}};
  Obstacle cap = obstacle(hundred);
  EXPECT_EQ(passed(cap, 2, 0, 0s), 119);
  EXPECT_EQ(passed(cap, 3, 0, 1s), 100);
  EXPECT_EQ(passed(cap, 0, 2, 1s), 119) << "each direction has its own allowance";
  EXPECT_EQ(passed(cap, 2, 1, 1s), 119) << "and each machine";
  EXPECT_EQ(passed(cap, 1, 0, 1h), 119) << "a quiet hour saves up only the burst";
  Obstacle inward = obstacle(hundred, Direction::in);
  EXPECT_EQ(passed(inward, 0, 2, 0s), 1000);
  EXPECT_EQ(passed(inward, 2, 0, 0s), 119);
}

}  // namespace
}  // namespace sc::lab
