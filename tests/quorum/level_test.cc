// The feature level, and a damaged disk.

#include <bit>

#include "common/wire/codec.h"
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

// Server 2 says that it offers only level 4. The steerer is asked to rise for `length`.
uint32_t level_beside_an_older_server(Story& world, Duration length, bool can_stand = true) {
  world.passes = [&world, can_stand](const Packet& packet) {
    if (packet.from == 2 && packet.as<quorum::VoteRequest>()) return can_stand;
    auto ack = packet.as<quorum::Ack>();
    if (packet.from != 2 || !ack) return true;
    ack->feature_level = kOwnScopesLevel;
    Decoder decoder(ByteView(packet.bytes).subspan(kHeaderSize));
    quorum::Envelope envelope;
    decoder(envelope);
    Bytes body = encode(envelope);
    append(body, encode(quorum::Message{*ack}));
    quorum::PathMark mark;
    mark.hallmark = 1;
    Packet older = packet;
    older.bytes = seal(Channel::server, world.keys.cluster, world.keys.server.front(), body,
                       std::bit_cast<uint64_t>(mark));
    world.after(world.delay(2, packet.to), [&world, older] { world.deliver(older); });
    return false;
  };
  world.run(500ms);
  for (Duration spent{}; spent < length; spent += 50ms) {
    if (const auto steerer = world.steerer(); steerer && steerer != 2U) world.rise(*steerer);
    world.run(50ms);
  }
  return world.quorum(world.leader()).roster()->settings.feature_level;
}

TEST(FeatureLevel, StaysWhileAnOlderServerCanSteer) {
  Story world({.members = 3});
  EXPECT_EQ(level_beside_an_older_server(world, 10s), kFoundingLevel);
  EXPECT_EQ(world.leader(), 2);
}

TEST(FeatureLevel, StaysWhileAFarOlderServerCanSteer) {
  Story world({.members = 5});
  ASSERT_NE(world.leader(), 2);
  world.delay = [](Index from, Index to) { return from == 2 || to == 2 ? 140'000us : 100us; };
  EXPECT_EQ(level_beside_an_older_server(world, 20s), kFoundingLevel);
  EXPECT_EQ(world.leader(), 2);
  EXPECT_EQ(world.takeovers(), 1);
}

TEST(FeatureLevel, RisesIfTheOlderServerAnswersButWinsNoElection) {
  Story world({.members = 5});
  ASSERT_NE(world.leader(), 2);
  EXPECT_EQ(level_beside_an_older_server(world, 5s, /*can_stand=*/false), kFoundingLevel);
  EXPECT_EQ(level_beside_an_older_server(world, 7s, /*can_stand=*/false), kBasePinsLevel);
  EXPECT_LE(world.takeovers(), 4);
}

TEST(FeatureLevel, StaysThoughTheSteererHasOftenBeenPaused) {
  Story world({.members = 3});
  for (const Index paused : {0, 1, 0, 1, 2}) {
    world.pause(paused);
    world.run(2s);
    world.resume(paused);
    world.run(1s);
  }
  ASSERT_NE(world.leader(), 2);
  EXPECT_EQ(level_beside_an_older_server(world, 5s), kFoundingLevel);
}

TEST(FeatureLevel, RisesOnceAnOlderServerHasBeenSilentForThreeSeconds) {
  Story world({.members = 3});
  EXPECT_EQ(level_beside_an_older_server(world, 1s), kFoundingLevel);
  world.kill(2);
  EXPECT_EQ(level_beside_an_older_server(world, 2s), kFoundingLevel);
  EXPECT_EQ(level_beside_an_older_server(world, 3s), kBasePinsLevel);
}

// Otherwise its scopes would start again while their spans from that level can be read.
TEST(FeatureLevel, FourOutlastsDisksFromBeforeItIfAHostHasSeenIt) {
  Story world({.members = 3});
  std::vector<std::optional<Bytes>> backup;
  for (Index server = 0; server < world.size(); ++server) backup.push_back(world[server].disk);
  ASSERT_THAT(change(world, 0, Settings{.host_poll = 77ms}), kDone);
  const HighWaterMark heard{.changes = world.quorum(world.leader()).changes().held};
  for (Index server = 0; server < world.size(); ++server) world.power_off(server);
  for (Index server = 0; server < world.size(); ++server) {
    world[server].disk = backup[server];
    world.start(server);
  }
  world.quorum(2).hear_host(heard, /*own_scopes=*/true);
  world.run(5s);
  ASSERT_FALSE(world.steerer());
  ASSERT_THAT(recover(world, 0), kDone);
  EXPECT_EQ(world.quorum(world.leader()).roster()->settings.feature_level, kOwnScopesLevel);
  EXPECT_TRUE(world.quorum(world.leader()).scopes().has_endless_spans());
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
