// An order to recover holds for what its command was shown, and for as long as that command asks.

#include "grown.h"

namespace sc::test {
namespace {

using testing::ElementsAre;

// Servers 3 and 4 are left of five.
class Minority : public Story {
 public:
  Minority() : Story({.members = 5}) {
    for (Index n = 0; n < 3; ++n) kill(n);
    run(1s);
    offer = std::get<RecoveryOffer>(call(*this, 4, {AskRecover{}}));
  }
  Outcome order(Duration limit, Word word = Word::none) {
    return std::get<Outcome>(call(*this, 4, {AskRecover{offer.ticket, word}}, limit));
  }
  // A host that asks server 3, and needs `searching` to look for other steerers.
  void hear_host(Duration searching) {
    const ClusterTime time{kFirstDate + now().time_since_epoch()};
    hear(3, {Address::v4(9, 1), Era{3, 100, 150, 250ms}, Span{time, time}, ClusterTime{kFirstDate},
             true, false, 0, searching});
  }

  RecoveryOffer offer;
};

TEST(Order, IsOfferedWithTheMembersThatItDoesWithout) {
  Minority world;
  EXPECT_THAT(world.offer.silent, ElementsAre(0, 1, 2));
  EXPECT_EQ(world.offer.roster_version, world.quorum(4).roster()->version);
}

TEST(Order, EvictsNoServerThatAnsweredAtTheOffer) {
  Minority world;
  world.pause(3);
  EXPECT_THAT(world.order(8s), kPending);
  EXPECT_EQ(world.takeovers(), 0);
  world.resume(3);
  EXPECT_THAT(world.order(10s), kDone);
  EXPECT_EQ(world.quorum(4).roster()->members.size(), 2);
}

TEST(Order, LapsesOnceItsCommandHasEnded) {
  Minority world;
  world.hear_host(10s);
  EXPECT_THAT(world.order(1s), kPending);
  world.run(30s);
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_THAT(world.order(1s), kStale);
}

TEST(Order, ThatIsNeverGivenLapsesToo) {
  Minority world;
  world.run(5s);
  EXPECT_THAT(world.order(10s), kStale);
}

TEST(Order, EndsWithItsRefusal) {
  Minority world;
  ASSERT_THAT(world.order(100ms), kPending);
  world.hear_host(0s);
  ASSERT_THAT(world.order(2s, Word::hosts_gone), kRefused);
  EXPECT_THAT(world.order(10s), kStale);
  world.run(30s);
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(Order, IsCarriedOutWhateverTheTakeoverTime) {
  Story world({.members = 4});
  ASSERT_THAT(change(world, 0, Settings{.takeover_after = 40s}), kDone);
  for (const Index n : {0, 1}) world.kill(n);
  world.run(200s);
  EXPECT_THAT(recover(world, 3), kDone);
}

TEST(Order, WaitsForTwoFramesOfTheOthers) {
  Story world({.members = 5});
  ASSERT_THAT(change(world, 0, Settings{.frame_period = 10s}), kDone);
  for (Index n = 0; n < 3; ++n) world.kill(n);
  world.run(1s);
  EXPECT_THAT(recover(world, 4), kPending);
  world.run(10s);
  EXPECT_THAT(recover(world, 4), kDone);
}

TEST(Survivor, LearnsOfAChangeFromAServerThatItsRosterLacks) {
  Story world({.members = 3, .spares = 1});
  world[0].seedless = true;
  world.kill(0);
  ASSERT_TRUE(world.calm_down());
  world.start(3);
  ASSERT_THAT(add(world, 1, 3), kDone);
  world.run(100ms);
  for (const Index n : {1, 2}) world.kill(n);
  world.run(1s);
  world.start(0);
  world.run(3s);
  EXPECT_EQ(world.quorum(0).roster()->members.size(), 4);
}

TEST(Survivor, ThatWasRemovedIsToldByAnyMemberThatHasItAsASeed) {
  Story world({.members = 3, .spares = 2});
  world[0].seedless = true;
  world.kill(0);
  ASSERT_TRUE(world.calm_down());
  world[3].seedless = true;
  for (const Index n : {3, 4}) {
    world.start(n);
    ASSERT_THAT(add(world, 1, n), kDone);
  }
  ASSERT_THAT(transfer(world, world.leader(), 3), kDone);
  for (const Index n : {0, 1, 2}) ASSERT_THAT(remove(world, 3, n), kDone);
  for (const Index n : {1, 2}) world.kill(n);
  world.start(0);
  world.run(5s);
  EXPECT_EQ(world.quorum(0).standing(), Standing::removed);
}

TEST(Originals, WaitIfHostsKnowOfAChangeThatTheirCopiesMade) {
  Story world({.members = 3});
  for (Index n = 0; n < 3; ++n) {
    world.kill(n);
    world[n].host = HighWaterMark{.changes = 1};
  }
  for (Index n = 0; n < 3; ++n) world.start(n);
  world.run(5s);
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_THAT(world.wait_of(0), testing::HasSubstr("know of a later roster"));
  EXPECT_THAT(recover(world, 0), kDone);
}

TEST(Originals, WaitForHostsThatComeBackFromOtherAddresses) {
  Story world({.members = 3});
  for (Index n = 0; n < 3; ++n) {
    world.kill(n);
    world[n].host.reset();
  }
  for (Index n = 0; n < 3; ++n) world.start(n);
  world.run(1200ms);
  for (Index n = 0; n < 3; ++n) world.quorum(n).hear_host({.changes = 1});
  world.run(5s);
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_THAT(recover(world, 0), kDone);
}

}  // namespace
}  // namespace sc::test
