// The whole life of a cluster, at each size and from counters near the limits of narrow integers.

#include "story.h"

namespace sc::test {
namespace {

class Sizes : public testing::TestWithParam<size_t> {};

TEST_P(Sizes, FoundedInOneElectionThenSurvivesRestartsAndReboots) {
  Story world({.members = GetParam(), .sites = std::min<size_t>(GetParam(), 4)});
  EXPECT_EQ(world.history.elections(), 1);
  EXPECT_EQ(world.history.last_epoch(), 1);

  for (Index n = 0; n < world.size(); ++n) world.kill(n);
  for (Index n = 0; n < world.size(); ++n) world.start(n);
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.history.lossy_epochs(), 1);
  EXPECT_FALSE(world.history.lost_a_payload());

  for (Index n = 0; n < world.size(); ++n) world.reboot(n);
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.history.lossy_epochs(), 2);
  EXPECT_EQ(world.takeovers(), 2);
}

TEST_P(Sizes, OneRebootLosesNothingUnlessItIsTheOnlyServer) {
  Story world({.members = GetParam()});
  world.reboot(world.leader());
  ASSERT_TRUE(world.calm_down());
  world.reboot(world.size() - 1);
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.history.lossy_epochs(), GetParam() == 1 ? 2 : 0);
}

INSTANTIATE_TEST_SUITE_P(Servers, Sizes, testing::Values(1, 2, 3, 4, 50, 256),
                         testing::PrintToStringParamName());

class Counters : public testing::TestWithParam<int> {};

TEST_P(Counters, RiseThroughAPowerOfTwo) {
  const uint64_t edge = uint64_t{1} << GetParam();
  Story world({.members = 3, .spares = 1, .first_counter = edge - 2});
  EXPECT_EQ(world.history.last_epoch(), edge - 2);
  world.start(3);
  for (int round = 0; round < 4; ++round) {
    const Index old = world.leader();
    const Epoch epoch = world.quorum(old).epoch();
    const uint64_t version = world.quorum(old).roster()->version;
    world.pause(old);
    world.takeover_time();
    world.resume(old);
    ASSERT_TRUE(world.calm_down());
    EXPECT_THAT(round % 2 == 0 ? add(world, 0, 3) : remove(world, 0, 3), kDone);
    ASSERT_TRUE(world.calm_down());
    EXPECT_GT(world.quorum(old).epoch(), epoch);
    EXPECT_GT(world.quorum(old).roster()->version, version);
  }
  EXPECT_GT(world.history.last_epoch(), edge);
}

INSTANTIATE_TEST_SUITE_P(Bits, Counters, testing::Values(15, 16, 31, 32),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sc::test
