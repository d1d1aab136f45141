// Only processes that kept running can say that no payload is missing.

#include "story.h"

namespace sc::test {
namespace {

TEST(Proof, OutlastsARestartOfEachServerInTurn) {
  for (const size_t members : {2, 3, 4, 9}) {
    Story world({.members = members});
    for (Index n = 0; n < members; ++n) {
      world.kill(n);
      world.run(1s);
      world.start(n);
      ASSERT_TRUE(world.calm_down());
      world.run(200ms);
    }
    EXPECT_GT(world.takeovers(), 0);
    EXPECT_EQ(world.history.lossy_epochs(), 0) << members;
  }
}

TEST(Proof, TakesHalfOfTheServers) {
  for (const Index restarted : {2, 3}) {
    Story world({.members = 4});
    world.run(1s);
    for (Index n = 0; n < restarted; ++n) world.kill(n);
    world.run(5s);
    for (Index n = 0; n < restarted; ++n) world.start(n);
    ASSERT_TRUE(world.calm_down());
    EXPECT_EQ(world.history.lossy_epochs(), restarted == 2 ? 0 : 1);
  }
}

// Copies of the others may have steered meanwhile, and their notes would not show it.
TEST(Proof, IsNotGivenByAPausedSteererToServersThatRestarted) {
  Story world({.members = 3});
  world.run(1s);
  const Index steerer = world.leader();
  const auto others = world.followers();
  world.pause(steerer);
  for (const Index n : others) world.kill(n);
  world.run(60s);
  for (const Index n : others) world.start(n);
  world.resume(steerer);
  const Epoch epoch = world.history.last_epoch();
  ASSERT_TRUE(world.commits());
  EXPECT_GT(world.history.last_commit_epoch(), epoch);
  EXPECT_EQ(world.history.lossy_epochs(), 1);
}

}  // namespace
}  // namespace sc::test
