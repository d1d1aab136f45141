// Parallel paths between servers, and paths that drop large packets.

#include <set>

#include "story.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three sites of three. The steerer is server 0.
struct Sites : Story {
  explicit Sites(uint64_t seed = 1) : Story({.members = 9, .sites = 3, .seed = seed}) {
    delay = [](Index from, Index to) { return from / 3 == to / 3 ? 100us : 8ms; };
  }

  // Each sends the other so many timed messages. Returns how many reach `other`.
  size_t exchange(Index one, Index other, size_t count) {
    (*this)[other].deliveries.clear();
    for (; count > 0; --count) {
      send(one, other, {1}, Route::direct);
      run(25ms);
      send(other, one, {2}, Route::direct);
      run(25ms);
    }
    return (*this)[other].deliveries.size();
  }

  std::set<PathNumber> paths_in_use(Index from, Index to) {
    std::set<PathNumber> used;
    passes = [&](const Packet& packet) {
      if (packet.from == from && packet.to == to && packet.as<quorum::Carried>())
        used.insert(packet.path);
      return true;
    };
    exchange(from, to, 300);
    heal();
    return used;
  }
};

bool is_local(const Packet& packet) { return packet.from / 3 == packet.to / 3; }

TEST(Paths, TimedMessagesTakeAllBetweenSitesAndOneWithinASite) {
  Sites world;
  EXPECT_EQ(world.paths_in_use(1, 4).size(), kPaths);
  EXPECT_THAT(world.paths_in_use(1, 2), ElementsAre(0));
}

TEST(Paths, CostNoPacketOnceAllAreKnownHoweverFarTheSites) {
  for (const Duration way : {8ms, 100ms}) {
    Sites world;
    world.delay = [way](Index from, Index to) { return from + to == 4 + 7 ? way : 100us; };
    world.exchange(4, 7, 100);
    size_t trials = 0;
    world.passes = [&](const Packet& packet) {
      trials += packet.as<quorum::AddressChallenge>() ? 1 : 0;
      return true;
    };
    world.exchange(4, 7, 400);
    EXPECT_EQ(trials, 0);
  }
}

TEST(Paths, AFirewallThatPassesOnlyTheControlPortCostsNoMessage) {
  Sites world;
  size_t dropped = 0;
  world.passes = [&](const Packet& packet) {
    dropped += packet.path != 0 ? 1 : 0;
    return packet.path == 0;
  };
  EXPECT_EQ(world.exchange(1, 4, 2400), 2400);
  dropped = 0;
  EXPECT_EQ(world.exchange(1, 4, 1200), 1200);
  EXPECT_LE(dropped, 2 * kPaths) << "each path is tried once a minute";
}

TEST(Paths, OneThatDiesCostsOneMessageAndIsUsedAgainWhenItIsBack) {
  Sites world;
  world.exchange(1, 4, 100);
  world.passes = [](const Packet& packet) { return packet.from != 1 || packet.path % 4 != 0; };
  EXPECT_EQ(world.exchange(1, 4, 200), 200 - kPaths / 4);
  EXPECT_EQ(world.paths_in_use(1, 4).size(), kPaths);
}

TEST(Paths, AllAreUsedAgainSoonAfterALongCut) {
  Sites world;
  world.exchange(1, 4, 100);
  world.passes = [](const Packet& packet) { return packet.from != 1 || packet.to != 4; };
  world.exchange(1, 4, 3000);
  EXPECT_EQ(world.paths_in_use(1, 4).size(), kPaths);
}

TEST(Paths, HeartbeatsLeaveADeadControlPortAndReturnToIt) {
  Sites world;
  world.passes = [](const Packet& packet) { return is_local(packet) || packet.path != 0; };
  const uint64_t before = world.history.commits();
  world.run(5s);
  EXPECT_GE(world.history.commits() - before, 90);
  world.heal();
  world.run(10s);
  world.passes = [](const Packet& packet) {
    EXPECT_EQ(packet.path, 0);
    return true;
  };
  world.run(1s);
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(Paths, AnElectionFindsThoseThatWork) {
  Sites world;
  world.passes = [](const Packet& packet) { return is_local(packet) || packet.path != 0; };
  world.run(2s);
  world.kill(world.leader());
  EXPECT_LT(world.takeover_time(), 1s);
}

TEST(Paths, AServerWithAnEmptyDiskAnswersToTheControlPort) {
  Sites world;
  world.passes = [](const Packet& packet) { return packet.to != 4 || packet.path != 0; };
  world.run(2s);
  world.power_off(4);
  world[4].disk.reset();
  world.start(4);
  EXPECT_TRUE(world.run_until([&] { return world.quorum(4).standing() == Standing::following; }));
}

TEST(Paths, ALinkWithADeclaredFloorTakesOnlyTheControlPortUnlessTheOperatorSaysOtherwise) {
  Sites world;
  world.exchange(1, 4, 100);
  Settings settings = world.quorum(0).roster()->settings;
  settings.floors = {{world[4].member.site, world[1].member.site, 7ms}};
  ASSERT_THAT(change(world, 0, settings), kDone);
  EXPECT_THAT(world.paths_in_use(1, 4), ElementsAre(0));
  EXPECT_THAT(world.paths_in_use(4, 1), ElementsAre(0));
  EXPECT_EQ(world.paths_in_use(1, 7).size(), kPaths);
  settings.floors_hold_on_all_paths = true;
  ASSERT_THAT(change(world, 0, settings), kDone);
  EXPECT_EQ(world.paths_in_use(1, 4).size(), kPaths);
}

TEST(Paths, AProbeNamesThoseThatDropTheLargestDatagram) {
  Sites world;
  world.passes = [](const Packet& packet) {
    return packet.from != 1 || packet.to != 4 || packet.bytes.size() < kLargestDatagram;
  };
  const auto probed = [&](Index server) {
    call(world, server, {AskStatus{.probe = true}});
    world.run(100ms);
    return std::get<ServerStatus>(call(world, server, {AskStatus{.probe = true}}));
  };
  EXPECT_THAT(probed(1).drops_large_to, ElementsAre(world[4].member.id()));
  EXPECT_THAT(probed(1).unheard, IsEmpty());
  EXPECT_THAT(probed(4).drops_large_to, IsEmpty());
}

}  // namespace
}  // namespace sc::test
