// An acknowledged change wins over a history that lacks it, whatever else that history holds.

#include "grown.h"

namespace sc::test {
namespace {

void reboot_on(const Disks& disks, World& world, const std::vector<Index>& servers = {0, 1, 2}) {
  for (const Index n : servers) world.power_off(n);
  for (const Index n : servers) {
    world[n].disk = disks[n];
    world.start(n);
  }
}

TEST(LastChange, WinsOnADiskFromTheMomentOfItsAcknowledgement) {
  World world({.members = 3});
  ASSERT_TRUE(world.calm_down());
  const Disks old = disks_of(world);
  ASSERT_THAT(change(world, 0, polling(123ms)), kDone);
  const Disks last = disks_of(world);
  reboot_on(old, world);
  ASSERT_TRUE(world.calm_down());
  reboot_on(last, world, {2});
  world.run(5s);
  for (Index n = 0; n < 3; ++n) EXPECT_EQ(world.quorum(n).roster()->settings, polling(123ms));
}

// Server 0 is cut off with a change that only it has. The others then acknowledge another.
class RivalChanges : public World {
 public:
  RivalChanges() : World({.members = 3}) {
    EXPECT_TRUE(calm_down());
    without = disks_of(*this);
    const Digest before = quorum::read_stored(*without[0], {}).disk->state.head.membership;
    passes = [this](const Packet& packet) {
      return quorum(0).roster()->settings != polling(111ms) || (packet.from != 0 && packet.to != 0);
    };
    EXPECT_THAT(change(*this, 0, polling(111ms), 1s), kPending);
    run(2s);
    without[0] = (*this)[0].disk;
    EXPECT_NE(quorum::read_stored(*without[0], {}).disk->state.head.membership, before);
    EXPECT_THAT(change(*this, 1, polling(222ms)), kDone);
    with = disks_of(*this);
    heal();
  }

  Disks with, without;
};

TEST(UnsavedChange, HidesNoLostOneThatAHostKnows) {
  RivalChanges world;
  const ChangeCount told = world.quorum(1).changes();
  for (Index n = 0; n < 3; ++n) world[n].host = {told.saved, told.epoch};
  reboot_on(world.without, world);
  world.run(5s);
  EXPECT_FALSE(world.steerer());
  EXPECT_TRUE(world.quorum(0).contradicted());
}

TEST(UnsavedChange, GivesWayToALostOneWhoseDiskComesBack) {
  RivalChanges world;
  reboot_on(world.without, world);
  ASSERT_TRUE(world.calm_down());
  reboot_on(world.with, world, {2});
  world.run(5s);
  for (Index n = 0; n < 3; ++n) EXPECT_EQ(world.quorum(n).roster()->settings, polling(222ms));
}

// Hosts compare these numbers between branches, so strays must not gain by their takeovers.
TEST(NumberOfAChange, DoesNotRiseWithTakeovers) {
  Story world({.members = 3});
  const uint64_t before = world.quorum(0).changes().saved;
  for (int n = 0; n < 3; ++n) {
    const Index old = world.leader();
    world.pause(old);
    world.takeover_time();
    world.resume(old);
    ASSERT_TRUE(world.calm_down());
  }
  ASSERT_THAT(change(world, world.leader(), polling(123ms)), kDone);
  EXPECT_EQ(world.quorum(world.leader()).changes().saved, before + 1);
}

TEST(DeposedSteerer, DoesNotDenyAChangeThatItsSuccessorMade) {
  Story world({.members = 3});
  world.pause(0);
  world.isolate({0});
  world.takeover_time();
  const Index next = world.leader();
  const auto asks = asks_for(world, next, polling(123ms), world.quorum(next).roster()->version);
  ASSERT_THAT(std::get<Outcome>(call(world, next, asks)), kDone);
  world.resume(0);
  EXPECT_THAT(std::get<Outcome>(call(world, 0, asks, 200ms)), kPending);
}

}  // namespace
}  // namespace sc::test
