// The feature level, and a damaged disk.

#include "story.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

TEST(FeatureLevel, RisesNoHigherThanEveryMemberOffersAndNeverFalls) {
  Story world({.members = 3});
  EXPECT_THAT(change(world, 0, Settings{.feature_level = kFeatureLevel + 1}).text,
              HasSubstr("upgrade it first"));
  EXPECT_THAT(change(world, 0, Settings{.feature_level = kFoundingLevel - 1}), kRefused);
  EXPECT_EQ(world.quorum(0).roster()->settings.feature_level, kFoundingLevel);
}

TEST(FeatureLevel, AServerThatWasRolledBackTooLateTakesNoPartAndKeepsItsDisk) {
  Story world({.members = 3});
  Roster later = *world.quorum(0).roster();
  later.settings.feature_level = kFeatureLevel + 1;
  const Bytes disk = founding_record(world.keys.cluster, later);
  world.kill(2);
  world[2].disk = disk;
  world.start(2);
  world.run(2s);
  EXPECT_EQ(world.quorum(2).standing(), Standing::catching_up);
  EXPECT_THAT(world.wait_of(2), HasSubstr("upgrade this server"));
  EXPECT_EQ(world[2].disk, disk);
}

TEST(DamagedDisk, IsReportedUntilItHasBeenReplaced) {
  Story world({.members = 3});
  world.kill(2);
  world[2].disk.value()[20] ^= 1;
  world[2].fsync = 2s;
  world.start(2);
  world.run(1s);
  EXPECT_THAT(world.wait_of(2), HasSubstr("damaged"));
  world.run(5s);
  EXPECT_EQ(world.wait_of(2), "");
}

TEST(Obstructed, ASteererResignsAndSaysWhy) {
  Story world({.members = 3});
  const Index steerer = world.leader();
  Actions out;
  world.quorum(steerer).obstruct({"unreadable", "upgrade"}, world.now(), out);
  EXPECT_FALSE(world.quorum(steerer).settled());
  world.takeover_time();
  EXPECT_NE(world.leader(), steerer);
  EXPECT_EQ(world.quorum(steerer).standing(), Standing::catching_up);
  EXPECT_EQ(world.wait_of(steerer), "unreadable; upgrade");
}

}  // namespace
}  // namespace sc::test
