// When a change may begin, and that its sender learns how it ended.

#include "grown.h"

namespace sc::test {
namespace {

TEST(Change, WaitsWhileItsMajorityNeedsAFailingDisk) {
  Story world({.members = 3});
  const auto followers = world.followers();
  world[followers[0]].disk_fails = true;
  EXPECT_THAT(remove(world, world.leader(), followers[1], 3s), kPending);
  EXPECT_TRUE(world.is_member(followers[1]));
  EXPECT_THAT(remove(world, world.leader(), followers[0]), kDone);
}

TEST(Change, CountsNoServerThatHasOnlyJustDied) {
  Story world({.members = 3, .spares = 1});
  world.kill(world.followers().back());
  EXPECT_THAT(add(world, world.leader(), 3, 3s), kPending);
  EXPECT_TRUE(world.commits(1s));
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(Change, IsConfirmedHoweverManyOthersAreAskedFor) {
  Story world({.members = 3});
  const uint64_t version = world.quorum(0).roster()->version;
  const auto first = asks_for(world, 0, polling(111ms), version);
  ASSERT_THAT(std::get<Outcome>(call(world, 0, first)), kDone);
  for (int n = 0; n < 20; ++n) ASSERT_THAT(change(world, 0, polling(200ms + 1ms * n)), kDone);
  for (size_t n = 0; n < quorum::kChangesRemembered; ++n)
    call(world, 0, asks_for(world, 0, polling(1s), version));
  EXPECT_THAT(std::get<Outcome>(call(world, 0, first)), kDone);
}

TEST(Change, ThatQueuesGoesBeforeTheNextTableOfScopes) {
  Story world({.members = 3});
  const uint64_t version = world.quorum(0).roster()->version;
  for (Index n = 0; n < 3; ++n) world[n].fsync = 100ms;
  const auto first = asks_for(world, 0, polling(111ms), version);
  ASSERT_THAT(std::get<Outcome>(call(world, 0, first, 1ms)), kPending);
  world.run(1s);
  ASSERT_THAT(std::get<Outcome>(call(world, 0, first, 1ms)), kPending);
  const auto second = asks_for(world, 0, polling(222ms), version);
  ASSERT_THAT(std::get<Outcome>(call(world, 0, second, 1ms)), kPending);
  ASSERT_THAT(std::get<Outcome>(call(world, 0, first)), kDone);
  EXPECT_FALSE(world.quorum(0).next_generation());
  // Its sender has given up.
  world.run(1s);
  EXPECT_TRUE(world.quorum(0).next_generation());
  // A change that is alone holds nothing up.
  ASSERT_THAT(change(world, 0, polling(333ms)), kDone);
  EXPECT_TRUE(world.quorum(0).next_generation());
}

TEST(Change, ThatASteererLeftUndoneIsKnownToBeSoAfterItHasResigned) {
  Story world({.members = 3});
  const uint64_t version = world.quorum(0).roster()->version;
  const auto late = asks_for(world, 0, polling(111ms), version);
  const Index former = world.leader();
  const Index next = world.followers().front();
  ASSERT_THAT(change(world, former, polling(222ms)), kDone);
  ASSERT_THAT(transfer(world, former, next), kDone);
  EXPECT_EQ(std::get<Outcome>(call(world, former, late)).known_since, version);
  EXPECT_EQ(std::get<Outcome>(call(world, next, late)).known_since, version);
}

TEST(Change, IsKnownToBeUndoneAfterSeveralResignationsButNeverIfItWasMade) {
  Story world({.members = 3});
  const uint64_t version = world.quorum(0).roster()->version;
  const auto made = asks_for(world, 0, polling(111ms), version);
  const auto late = asks_for(world, 0, polling(112ms), version);
  const auto known_since = [&](const std::vector<Ask>& asks) {
    return std::get<Outcome>(call(world, world.leader(), asks)).known_since;
  };
  ASSERT_THAT(std::get<Outcome>(call(world, world.leader(), made)), kDone);
  for (size_t n = 1; n <= quorum::kMostReceipts; ++n) {
    ASSERT_THAT(change(world, world.leader(), polling(200ms + n * 1ms)), kDone);
    ASSERT_THAT(transfer(world, world.leader(), world.followers().front()), kDone);
    EXPECT_GT(known_since(made), version);
    EXPECT_EQ(known_since(late) == version, n < quorum::kMostReceipts);
  }
}

TEST(Change, IsNotKnownToBeUndoneAfterASteererHasCrashed) {
  Story world({.members = 3});
  const uint64_t version = world.quorum(0).roster()->version;
  auto made = asks_for(world, 0, polling(111ms), version + 1);
  ASSERT_THAT(change(world, world.leader(), polling(222ms)), kDone);
  ASSERT_THAT(transfer(world, world.leader(), world.followers().front()), kDone);
  auto& ask = std::get<AskChange>(made.front());
  ask.against = world.quorum(0).roster()->version;
  ask.epoch = world.quorum(0).epoch();
  ASSERT_THAT(std::get<Outcome>(call(world, world.leader(), made)), kDone);
  ASSERT_THAT(change(world, world.leader(), polling(333ms)), kDone);
  world.kill(world.leader());
  world.takeover_time();
  EXPECT_GT(std::get<Outcome>(call(world, world.leader(), made)).known_since, ask.against);
}

TEST(Change, ItsReceiptsFitTheLargestHeartbeat) {
  quorum::Heartbeat heartbeat{.successors = std::vector<ServerId>(quorum::kMostSuccessors),
                              .head = {.payload = Bytes(kLargestPayload)},
                              .unheard = Bytes(kMostServers / 8),
                              .receipts = {{std::vector<quorum::Receipt>(quorum::kMostReceipts)}},
                              .quiet = Bytes(kMostServers / 8)};
  heartbeat.head.history.branches.resize(kMostBranches);
  heartbeat.head.history.ancestry = 1;
  std::ranges::generate(heartbeat.head.payload, Random{1});  // so that it can't be compressed
  EXPECT_LE(quorum::Packed(heartbeat).datagrams.size(), kMostFragments);
}

TEST(Change, CanUndoATakeoverTimeThatIsShorterThanTheNetwork) {
  Story world({.members = 3});
  ASSERT_THAT(change(world, 0, Settings{.takeover_after = 20ms}), kDone);
  world.delay = [](Index, Index) { return 50ms; };
  const Index steerer = world.leader();
  world.kill(steerer);
  world.start(steerer);
  EXPECT_TRUE(world.run_until([&] { return world.takeovers() > 0; }));
}

class AtLevel : public World {
 public:
  explicit AtLevel(uint32_t level) : World({.members = 3}) {
    Roster roster = *quorum(0).roster();
    roster.settings.feature_level = level;
    for (Index n = 0; n < size(); ++n) {
      power_off(n);
      (*this)[n].disk = founding_record(keys.cluster, roster, 1);
      start(n);
    }
    EXPECT_TRUE(calm_down());
    raising =
        asks_for(*this, 0, Settings{.feature_level = kFeatureLevel}, quorum(0).roster()->version);
  }
  Outcome raise() { return std::get<Outcome>(call(*this, steerer().value(), raising)); }

  std::vector<Ask> raising;
};

TEST(FeatureLevel, DoesNotRisePastAServerThatHasOnlyJustStopped) {
  AtLevel world(kFoundingLevel);
  world.kill(world.followers().back());
  EXPECT_THAT(world.raise(), kRefused);
}

TEST(FeatureLevel, RisesToThatOfANewClusterThoughAServerIsDown) {
  AtLevel world(1);
  world.kill(world.followers().back());
  world.run(2s);
  EXPECT_THAT(change(world, world.steerer().value(), Settings{}), kDone);
}

TEST(FeatureLevel, DoesNotRiseToDatedErasOnDisksThatNoFrameHasBorneOut) {
  AtLevel world(1);
  world.proposing = false;
  for (Index n = 0; n < world.size(); ++n) world.reboot(n);
  ASSERT_TRUE(world.calm_down());
  EXPECT_THAT(change(world, 0, Settings{.feature_level = kDatedErasLevel}), kRefused);
  EXPECT_THAT(change(world, 0, Settings{.feature_level = kDatedErasLevel - 1}), kDone);
  world.proposing = true;
  ASSERT_TRUE(world.commits());
  EXPECT_THAT(change(world, 0, Settings{.feature_level = kDatedErasLevel}), kDone);
}

TEST(FeatureLevel, DoesNotRiseByALateCopyOfARefusedRequest) {
  AtLevel world(kFoundingLevel);
  const Index away = world.followers().back();
  world.kill(away);
  world.run(2s);
  ASSERT_THAT(world.raise(), kRefused);
  world.start(away);
  ASSERT_TRUE(world.calm_down());
  EXPECT_THAT(world.raise(), kRefused);
  ASSERT_THAT(transfer(world, world.steerer().value(), away), kDone);
  EXPECT_THAT(world.raise(), kStale);
  EXPECT_EQ(world.quorum(away).roster()->settings.feature_level, kFoundingLevel);
  EXPECT_THAT(change(world, away, Settings{.feature_level = kFeatureLevel}), kDone);
}

TEST(Change, FromBeforeTheDisksWentBackIsStale) {
  World world({.members = 3, .first_counter = std::nullopt});
  const Disks founding = disks_of(world);
  ASSERT_TRUE(world.calm_down());
  const auto old = asks_for(world, 0, polling(111ms), world.quorum(0).roster()->version);
  world.run(2s);
  for (Index n = 0; n < world.size(); ++n) {
    world.power_off(n);
    world[n].disk = founding[n];
  }
  for (Index n = 0; n < world.size(); ++n) world.start(n);
  ASSERT_TRUE(world.calm_down());
  ASSERT_EQ(world.quorum(0).roster()->version, std::get<AskChange>(old.front()).against);
  EXPECT_THAT(std::get<Outcome>(call(world, 0, old)), kStale);
  auto unsaid = old;
  std::get<AskChange>(unsaid.front()).epoch = 0;
  EXPECT_THAT(std::get<Outcome>(call(world, 0, unsaid)), kStale) << "and so is one with no epoch";
}

}  // namespace
}  // namespace sc::test
