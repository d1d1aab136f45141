// How followers learn that a payload is committed.

#include "story.h"

namespace sc::test {
namespace {

TEST(CommitNews, ReachesAFollowerOnlyOnceAMajorityHoldsThePayload) {
  Story world({.members = 5});
  const Index follower = world.followers().front();
  const Quorum& view = world.quorum(follower);
  const quorum::Position earlier = view.position();
  world.run(100ms);
  EXPECT_TRUE(view.committed(earlier));

  world.isolate({world.leader(), follower});
  world.run(150ms);
  const quorum::Position stranded = view.position();
  ASSERT_FALSE(world.quorum(world.leader()).settled());
  EXPECT_FALSE(view.committed(stranded));

  // The next steerer's entries pass that sequence, but are others.
  world.run(3s);
  world.heal();
  ASSERT_TRUE(world.calm_down());
  ASSERT_GT(view.position().sequence, stranded.sequence);
  EXPECT_FALSE(view.committed(stranded));
}

}  // namespace
}  // namespace sc::test
