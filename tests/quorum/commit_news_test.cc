// How followers learn that a payload is committed, and the layer above what has changed.

#include "story.h"

namespace sc::test {
namespace {

TEST(CommitNews, ReachesAFollowerOnlyOnceAMajorityHoldsThePayload) {
  Story world({.members = 5});
  const Index follower = world.followers().front();
  const Quorum& view = world.quorum(follower);
  const quorum::Position earlier = view.position();
  world.run(100ms);
  EXPECT_TRUE(world[follower].committed.covers(earlier));

  world.isolate({world.leader(), follower});
  world.run(150ms);
  const quorum::Position stranded = view.position();
  ASSERT_FALSE(world.quorum(world.leader()).settled());
  EXPECT_FALSE(world[follower].committed.covers(stranded));

  // The next steerer's entries pass that sequence, but are others.
  world.run(3s);
  world.heal();
  ASSERT_TRUE(world.calm_down());
  ASSERT_GT(view.position().sequence, stranded.sequence);
  EXPECT_FALSE(world[follower].committed.covers(stranded));
}

TEST(Ready, ReportsEachChangeOnce) {
  const Address address = Address::v4(1, 7340);
  const Roster roster{.members = {{"1", "a", address, address}}};
  ServerSetup setup{.self = roster.members[0], .disk = founding_record(7, roster)};
  setup.keys.cluster = 7;
  OutageMonitor monitor;
  Quorum quorum(setup, monitor, {});
  const auto is_quiet = [&] {
    const Ready again = quorum.take_ready();
    return !again.left_history && !again.members && !again.payload && !again.committed &&
           !again.role;
  };
  const Ready first = quorum.take_ready();
  EXPECT_EQ(first.members.value().roster->members, roster.members);
  EXPECT_TRUE(first.payload.value().empty());
  EXPECT_EQ(first.role.value().standing, Standing::catching_up);
  EXPECT_TRUE(is_quiet());

  LocalTime now;
  Actions out;
  quorum.hear_host({});
  while (!quorum.settled()) {
    quorum.on_timer(now += 10ms, out);
    while (const auto save = std::exchange(out.save, {}))
      quorum.on_saved(save->serial, true, now, out);
  }
  const Ready elected = quorum.take_ready();
  EXPECT_EQ(elected.role.value().standing, Standing::steering);
  EXPECT_FALSE(elected.payload);
  EXPECT_TRUE(is_quiet());

  quorum.propose({1, 2}, Durability::none, now, out);
  EXPECT_EQ(quorum.take_ready().payload.value().size(), 2);
  EXPECT_TRUE(is_quiet());
}

}  // namespace
}  // namespace sc::test
