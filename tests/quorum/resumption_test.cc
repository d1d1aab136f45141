// Going on by disks that may have gone back: in which epoch, how soon, and whether at all.

#include <set>

#include "grown.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

constexpr Epoch kLargestExactInJson = Epoch{1} << 53;

// Reboots the first servers on these disks.
void restore(World& world, const Disks& disks) {
  for (Index n = 0; n < disks.size(); ++n) {
    world.power_off(n);
    world[n].disk = disks[n];
  }
  for (Index n = 0; n < disks.size(); ++n) world.start(n);
}

Epoch next_epoch(World& world, const Disks& disks) {
  restore(world, disks);
  EXPECT_TRUE(world.calm_down());
  return world.history.last_commit_epoch();
}

bool strays_steer(Grown& world) {
  return world.steerer() &&
         world.quorum(world.leader()).roster()->members.size() == world.copies.size();
}

TEST(Epochs, RiseThoughTheSameDisksComeBackAgainAndAgain) {
  for (const size_t members : {1, 2, 3, 4}) {
    World world({.members = members, .first_counter = std::nullopt});
    const Disks founding = disks_of(world);
    Epoch last = next_epoch(world, founding);
    const Disks later = disks_of(world);
    for (int round = 0; round < 20; ++round) {
      const Epoch epoch = next_epoch(world, round % 4 < 2 ? founding : later);
      ASSERT_GT(epoch, std::exchange(last, epoch)) << members << " servers, round " << round;
    }
    EXPECT_LT(last, kLargestExactInJson);
  }
}

TEST(Epochs, KeepToTheLatestWallClockWhoeverWins) {
  World world({.members = 3, .first_counter = std::nullopt});
  const Disks founding = disks_of(world);
  for (Index fast = 0; fast < 3; ++fast) {
    world[fast].wall_error = (fast + 1) * 20s;
    for (int round = 0; round < 8; ++round) {
      const Epoch epoch = next_epoch(world, round == 0 ? founding : disks_of(world));
      const Duration date = kFirstDate + world.now().time_since_epoch() + world[fast].wall_error;
      ASSERT_LT(abs(date - static_cast<int64_t>(epoch) * 1us), 10s) << fast << ", round " << round;
    }
  }
}

TEST(Epochs, LeapNoFurtherThanTheClocksAreBehind) {
  World world({.members = 1, .first_counter = std::nullopt});
  const Disks founding = disks_of(world);
  world[0].wall_error = 20s;
  next_epoch(world, founding);
  world[0].wall_error = 0s;
  const Epoch leapt = next_epoch(world, disks_of(world));
  world.run(41s);
  EXPECT_GT(next_epoch(world, founding), leapt);
}

// A million draws would collide here 86 times in 100.
TEST(Epochs, DoNotRepeatOnAClockThatIsResetAtEachBoot) {
  for (const Duration error : {-57 * 8766h, 150 * 8766h}) {
    World world({.members = 1, .first_counter = std::nullopt});
    const Disks founding = disks_of(world);
    std::set<Epoch> epochs;
    for (int boot = 0; boot < 2000; ++boot) {
      world[0].wall_error = error - world.now().time_since_epoch();
      ASSERT_TRUE(epochs.insert(next_epoch(world, founding)).second);
    }
    EXPECT_LT(*epochs.rbegin(), kLargestExactInJson);
  }
}

TEST(Epochs, RiseAboveTheHostsThoughTheClockIsSteppedBack) {
  for (const bool late : {false, true}) {
    World world({.members = 3});
    ASSERT_TRUE(world.calm_down());
    const Disks disks = disks_of(world);
    const HighWaterMark heard{.epoch = next_epoch(world, disks)};
    for (Index n = 0; n < 3; ++n) world[n].wall_error = -1h;
    if (!late) world[2].host = heard;
    world.proposing = false;
    next_epoch(world, disks);
    if (late) world.quorum(world.followers().front()).hear_host(heard);
    world.run(500ms);
    world.proposing = true;
    ASSERT_TRUE(world.calm_down());
    EXPECT_GT(world.history.last_commit_epoch(), heard.epoch);
  }
}

// Copies of the servers ran elsewhere for a while. The originals' notes are intact.
TEST(Epochs, RiseAboveTheHostsAfterAllProcessesRestart) {
  for (const size_t members : {1, 3}) {
    Story world({.members = members});
    const Epoch theirs = world.history.last_epoch() + 7;
    for (Index n = 0; n < members; ++n) world.kill(n);
    for (Index n = 0; n < members; ++n) world.start(n);
    world.run(400ms);
    for (Index n = members / 2; n < members; ++n) world.quorum(n).hear_host({.epoch = theirs});
    ASSERT_TRUE(world.calm_down());
    EXPECT_GT(world.history.last_commit_epoch(), theirs);
  }
}

// The power goes again before any disk has the winner's first entry, and the wall clocks are reset.
TEST(Epochs, RiseAboveOneThatOnlyTheSavedCeilingsRemember) {
  Story world({.members = 3});
  for (Index n = 0; n < world.size(); ++n) world[n].fsync = 1s;
  for (Index n = 0; n < world.size(); ++n) world.reboot(n);
  ASSERT_TRUE(world.run_until([&] { return world.takeovers() == 1; }));
  const Epoch won = world.history.last_epoch();
  for (Index n = 0; n < world.size(); ++n) world[n].wall_error = -kFirstDate;
  EXPECT_GT(next_epoch(world, disks_of(world)), won);
}

TEST(Listening, OfAnHonestLoneServerIsShort) {
  Story world({.members = 1});
  world.reboot(0);
  EXPECT_LT(world.takeover_time(), 600ms);
}

TEST(Listening, GoesOnWhileTheFoundersHearOnlyEachOther) {
  for (const size_t founders : {1, 2, 3, 4}) {
    Grown world(founders, founders + 1);
    const Roster roster = *world.quorum(0).roster();
    for (Index n = 0; n < founders; ++n) world[n].host.reset();
    world.isolate({founders});
    restore(world, world.copies);
    EXPECT_FALSE(world.run_until([&] { return strays_steer(world); }, 50s));
    EXPECT_THAT(world.wait_of(0), HasSubstr("network"));
    // A host is first to get through.
    world.quorum(0).hear_host({});
    world.after(150ms, [&] { world.heal(); });
    EXPECT_FALSE(world.run_until([&] { return strays_steer(world); }, 1s));
    world.expect_one_cluster(roster);
  }
}

TEST(Listening, EndsOnceAHostReachesAnyOfTheServers) {
  Story world({.members = 12});
  for (Index n = 0; n < 11; ++n) world[n].host.reset();
  for (Index n = 0; n < 12; ++n) world.reboot(n);
  EXPECT_LT(world.takeover_time(), 1s);
}

TEST(Listening, EndsAfterAMinuteOrSoonAfterAnyoneAsks) {
  Story world({.members = 1});
  world[0].host.reset();
  world.reboot(0);
  world.run(59s);
  EXPECT_EQ(world.steerer(), std::nullopt);
  EXPECT_LT(world.takeover_time(), 1100ms);

  world.reboot(0);
  world.run(5s);
  call(world, 0, {AskStatus{}});
  EXPECT_LT(world.takeover_time(), 550ms);
}

// The others may be too few to steer, and may have rebooted too.
TEST(Listening, KeepsFoundersFromGoingOnWhileTheNetworkWorks) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(~seed);
    const size_t founders = 1 + random.below(4);
    Grown world(founders, founders + 1 + random.below(4), seed);
    const Roster roster = *world.quorum(0).roster();
    world.delay = [way = 1ms * random.below(80)](Index, Index) { return way + 100us; };
    for (Index n = 0; n < founders; ++n) world.power_off(n);
    if (random.below(2) == 0) world.reboot(founders);
    for (Index n = founders + 1; n < world.size(); ++n) world.kill(n);
    world.run(1ms * (1000 + random.below(2000)));
    restore(world, world.copies);
    EXPECT_FALSE(world.run_until([&] { return strays_steer(world); }, 3s));
    for (Index n = 0; n < world.size(); ++n) world.start(n);
    world.expect_one_cluster(roster);
  }
}

TEST(HighWaterMark, OfOneHostKeepsFoundersFromGoingOn) {
  for (const size_t founders : {1, 2, 3, 4}) {
    Grown world(founders, founders + 1);
    const Roster roster = *world.quorum(0).roster();
    world[founders - 1].host = HighWaterMark{world.quorum(0).changes().saved};
    world.isolate({founders});
    restore(world, world.copies);
    const size_t elections = world.history.elections();
    world.run(20s);
    EXPECT_EQ(world.history.elections(), elections);
    for (Index n = 0; n < founders; ++n) EXPECT_THAT(world.wait_of(n), HasSubstr("later roster"));
    world.heal();
    world.expect_one_cluster(roster);
  }
}

TEST(HighWaterMark, UnseatsAStrayThatHasNoPayloadYetUntilAnOperatorSpeaks) {
  for (const size_t founders : {1, 3}) {
    Grown world(founders, founders + 1);
    const HighWaterMark heard{world.quorum(0).changes().saved};
    world.proposing = false;
    world.stray();
    world.quorum(founders - 1).hear_host(heard);
    world.run(200ms);
    world.proposing = true;
    EXPECT_FALSE(world.commits(5s));
    world.kill(0);
    world.start(0);
    EXPECT_FALSE(world.commits(5s));
    ASSERT_THAT(recover(world, 0), kDone);
    EXPECT_TRUE(world.commits());
    EXPECT_GT(world.quorum(0).changes().held, heard.changes);
  }
}

TEST(HighWaterMark, CannotStopAClusterThatWorks) {
  Story world({.members = 3});
  for (Index n = 0; n < 3; ++n) world.quorum(n).hear_host({1'000'000, 1'000'000});
  world.kill(world.leader());
  EXPECT_LT(world.takeover_time(), 400ms);
  EXPECT_EQ(world.history.last_epoch(), 2);
}

TEST(HighWaterMark, CannotUseUpTheEpochs) {
  Story world({.members = 1});
  world[0].host = HighWaterMark{.epoch = kLargestCounter};
  world.reboot(0);
  ASSERT_TRUE(world.calm_down());
  EXPECT_LT(world.history.last_epoch(), kLargestExactInJson);
}

TEST(HighWaterMark, CannotUseUpTheCountOfChanges) {
  Story world({.members = 1});
  world[0].host = HighWaterMark{.changes = kLargestCounter};
  world.reboot(0);
  EXPECT_TRUE(world.calm_down());
}

// The forgery becomes the cluster's own counter, and honest hosts then repeat it for good.
TEST(HighWaterMark, StillExposesOldDisksAfterAForgeryAtTheLimit) {
  constexpr uint64_t kLimit = uint64_t{3} << 51;
  for (const HighWaterMark forged :
       {HighWaterMark{.epoch = kLimit}, HighWaterMark{.changes = kLimit}}) {
    Story world({.members = 1, .spares = 1});
    world[0].host = forged;
    world.reboot(0);
    world.run(1s);
    if (forged.changes != 0) {
      ASSERT_THAT(recover(world, 0), kDone);
    }
    ASSERT_TRUE(world.calm_down());
    const Disks alone{world[0].disk};
    world.start(1);
    ASSERT_THAT(add(world, 0, 1), kDone);
    ASSERT_TRUE(world.calm_down());

    const ChangeCount told = world.quorum(0).changes();
    world[0].host = HighWaterMark{told.saved, told.epoch};
    world.kill(1);
    world.strays = 1;
    const size_t elections = world.history.elections();
    restore(world, alone);
    world.run(5s);
    EXPECT_EQ(world.history.elections(), elections);
    EXPECT_THAT(world.wait_of(0), HasSubstr("later roster"));
  }
}

}  // namespace
}  // namespace sc::test
