// Relaying around cut links, and how much is sent.

#include <set>
#include <utility>

#include "story.h"

namespace sc::test {
namespace {

// Four sites of three servers. The steerer is server 0, and servers 3 to 5 are the second site.
class Cut : public testing::TestWithParam<std::pair<bool, bool>> {
 protected:
  static bool crosses(Index from, Index to) { return from < 3 && to >= 3 && to < 6; }
  static bool passes(const Packet& packet) {
    return !(GetParam().first && crosses(packet.from, packet.to)) &&
           !(GetParam().second && crosses(packet.to, packet.from));
  }
};

TEST_P(Cut, IsBypassedWithin200MsAndTheRelayDroppedAfterIt) {
  Story world({.members = 12, .sites = 4});
  world.delay = [](Index from, Index to) { return from / 3 == to / 3 ? 100us : 8ms; };
  world.run(1s);
  world.passes = passes;
  world.run(200ms);
  for (int look = 0; look < 100; ++look) {
    ASSERT_TRUE(world.quorum(0).responsive(world[4].member.id(), 100ms, world.now()));
    ASSERT_EQ(world.quorum(4).standing(), Standing::following);
    ASSERT_GE(payload_of(world.quorum(4)) + 1, payload_of(world.quorum(0)));
    world[0].deliveries.clear();
    world[4].deliveries.clear();
    world.send(0, 4, {1}, Route::any);
    world.send(4, 0, {2}, Route::any);
    world.run(17ms);
    ASSERT_FALSE(world[4].deliveries.empty());
    ASSERT_EQ(world[4].deliveries[0].via != 0, GetParam().first);
    ASSERT_FALSE(world[0].deliveries.empty());
    ASSERT_EQ(world[0].deliveries[0].from, world[4].member.id());
  }
  world[4].deliveries.clear();
  world.send(0, 4, {3}, Route::direct);
  world.run(100ms);
  EXPECT_EQ(world[4].deliveries.size(), GetParam().first ? 0 : 1);
  EXPECT_THAT(remove(world, 4, 11), kDone);

  world.heal();
  world.run(1s);
  world[4].deliveries.clear();
  world.send(0, 4, {4}, Route::any);
  world.run(100ms);
  EXPECT_EQ(world[4].deliveries.size(), 1);
  EXPECT_EQ(world.takeovers(), 0);
}

TEST_P(Cut, IsBypassedByARelayThatIsSlowerThanTheNextHeartbeat) {
  Story world({.members = 12, .sites = 4});
  world.delay = [](Index from, Index to) { return (from < 6) == (to < 6) ? 100us : 40ms; };
  world.run(1s);
  world.passes = passes;
  world.run(1s);
  world.send(4, 0, {1}, Route::any);
  world.run(100ms);
  EXPECT_FALSE(world[0].deliveries.empty());
}

TEST_P(Cut, IsBypassedAgainWhenTheRelaysDie) {
  Story world({.members = 12, .sites = 4});
  world.passes = passes;
  world.run(3s);
  world.kill(6);
  world.kill(9);
  world.run(300ms);
  EXPECT_TRUE(world.quorum(0).responsive(world[4].member.id(), 100ms, world.now()));
  EXPECT_EQ(world.takeovers(), 0);
}

INSTANTIATE_TEST_SUITE_P(OutwardAndInward, Cut,
                         testing::Values(std::pair{true, true}, std::pair{true, false},
                                         std::pair{false, true}));

TEST(Relay, IsSoughtWithFewTriesWhenManyFallSilent) {
  Story world({.members = 96, .sites = 12});
  world.proposing = false;
  size_t sent = 0;
  world.passes = [&](const Packet& packet) {
    sent += packet.from == 0 ? 1 : 0;
    return packet.to < 56;
  };
  world.run(1s);
  EXPECT_LT(sent, 16 * (96 + 40 * 5 / 2));  // in 16 heartbeats, with the trials of other ports
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(Relay, LetsTheMiddleOfAChainBeElected) {
  Story world({.members = 7});
  world.passes = [](const Packet& packet) {
    return packet.from + 1 == packet.to || packet.to + 1 == packet.from;
  };
  world.takeover_time();
  world.run(3s);
  EXPECT_TRUE(world.commits(200ms));
}

TEST(DirectRoute, CarriesItsTagBetweenServersThatHoldNoSeat) {
  World world({.members = 3});
  world.kill(0);
  world.run(1s);
  ASSERT_EQ(world.quorum(1).standing(), Standing::catching_up);
  Actions out;
  world.quorum(1).send(world[2].member.id(), Bytes{7}, Route::direct, 99, out);
  ASSERT_EQ(out.sends.size(), 1);
  EXPECT_EQ(out.sends[0].tag, 99);
  EXPECT_EQ(out.sends[0].to, world[2].member.address.control());
  world.deliver({1, 2, out.sends[0].bytes});
  ASSERT_EQ(world[2].deliveries.size(), 1);
  EXPECT_EQ(world[2].deliveries[0].body, Bytes{7});
}

// Packets per second and server, over ten simulated seconds.
double rate(World& world, std::string_view state) {
  world.run(2s);
  const uint64_t before = world.packets;
  world.run(10s);
  const auto per_second = static_cast<double>(world.packets - before) / 10;
  fmt::print("{} servers, {}: {:.0f} packets/s\n", world.size(), state, per_second);
  return per_second / static_cast<double>(world.size());
}

TEST(Traffic, IsLinearInTheServers) {
  for (const size_t members : {5, 50, 256}) {
    Story world({.members = members, .sites = 5});
    EXPECT_LE(rate(world, "healthy"), 40);
    const size_t site = (members + 4) / 5;
    world.passes = [site](const Packet& packet) {
      return std::min(packet.from, packet.to) >= site ||
             std::max(packet.from, packet.to) / site != 1;
    };
    EXPECT_LE(rate(world, "a site relayed"), 60);
    world.heal();
    for (Index n = 0; n <= members / 2; ++n) world.kill(n);
    EXPECT_LE(rate(world, "no majority"), 250);
  }
}

// The frame of 96 anchors takes about this much.
constexpr size_t kLargeFrame = 20'000;

bool all_hold_a_recent_payload(World& world) {
  const uint64_t newest = payload_of(world.quorum(world.steerer().value()));
  return std::ranges::all_of(world.followers(),
                             [&](Index n) { return payload_of(world.quorum(n)) + 4 >= newest; });
}

TEST(Traffic, NoServerSendsALargePayloadMoreThanAFewTimes) {
  Story world({.members = 256, .sites = 32});
  world.history.padding = kLargeFrame;
  for (Index n = 248; n < 256; ++n) world.kill(n);
  world.run(2s);
  std::vector<size_t> sent(world.size());
  world.passes = [&](const Packet& packet) {
    sent[packet.from] += packet.bytes.size();
    return true;
  };
  const uint64_t before = world.history.commits();
  world.run(2s);
  EXPECT_GE(world.history.commits() - before, 39);
  EXPECT_LT(std::ranges::max(sent) / 40, 16 * kLargeFrame);
  EXPECT_TRUE(all_hold_a_recent_payload(world));
}

// Most servers are near the steerer. A round trip to the last site outlasts three heartbeats.
class FarSite : public testing::Test {
 protected:
  FarSite() {
    world_.delay = [](Index from, Index to) { return (from < 32) == (to < 32) ? 100us : 100ms; };
    world_.history.padding = kLargeFrame;
    world_.run(1s);
  }

  // From now on, of that kind, to or from the last server.
  template <class T>
  void count_into(size_t& count) {
    world_.passes = [&count](const Packet& packet) {
      count += (packet.from == 39 || packet.to == 39) && packet.as<T>() ? 1 : 0;
      return true;
    };
  }

  Story world_{{.members = 40, .sites = 5}};
};

TEST_F(FarSite, FetchesAChangeOfRosterInOneDatagram) {
  std::vector<uint32_t> counts;
  world_.passes = [&](const Packet& packet) {
    if (const auto fetched = packet.as<quorum::Fetched>(); fetched && packet.to == 39)
      counts.push_back(fetched->piece.count);
    return true;
  };
  EXPECT_THAT(remove(world_, world_.leader(), 20), kDone);
  world_.run(1s);
  EXPECT_EQ(world_.quorum(39).roster()->members.size(), 39);
  EXPECT_THAT(counts, testing::Each(1));
  // The change has two steps, and a round trip leaves time for four requests.
  EXPECT_THAT(counts, testing::SizeIs(testing::AllOf(testing::Ge(1), testing::Le(8))));
}

// The one seated follower must hold the roster that seats the other again.
TEST(Fetch, ThatIsLostHoldsNoChangeUpForLong) {
  Story world({.members = 3});
  const std::vector<Index> followers = world.followers();
  bool lost = false;
  world.passes = [&](const Packet& packet) {
    return packet.from != followers[0] || !packet.as<quorum::Fetch>() || std::exchange(lost, true);
  };
  world.reboot(followers[1]);
  ASSERT_TRUE(world.run_until([&] { return lost; }));
  EXPECT_TRUE(world.run_until(
      [&] { return world.quorum(followers[1]).standing() == Standing::following; }, 125ms));
}

TEST(Fetch, GoesOnWithTheWholeFromAHolderThatCouldSendADelta) {
  Story world({.members = 40});
  bool muted = true;
  bool cut_short = true;
  world.passes = [&](const Packet& packet) {
    const auto fetched = packet.as<quorum::Fetched>();
    return packet.to != 39 || !fetched || !(muted || (cut_short && fetched->piece.index > 0));
  };
  ASSERT_THAT(remove(world, 0, 20), kDone);
  world.kill(1);  // so it forgets the roster that the last server holds
  world.start(1);
  world.run(200ms);
  ASSERT_THAT(transfer(world, 0, 1), kDone);
  muted = false;
  world.run(200ms);
  ASSERT_THAT(transfer(world, 1, 2), kDone);
  world.run(100ms);
  ASSERT_EQ(world.quorum(39).roster()->members.size(), 40);
  cut_short = false;
  EXPECT_TRUE(
      world.run_until([&] { return world.quorum(39).roster()->members.size() == 39; }, 200ms));
}

TEST_F(FarSite, GetsAChangeFromAServerThatHasForgottenItsRoster) {
  world_.pause(39);
  for (Index leaver = 20; leaver < 26; ++leaver)
    ASSERT_THAT(remove(world_, world_.leader(), leaver), kDone);
  world_[39].backlog.clear();
  world_.resume(39);
  EXPECT_TRUE(world_.run_until([&] { return world_.quorum(39).roster()->members.size() == 34; }));
}

TEST_F(FarSite, IsNotSentAPayloadAgainWhileItsAnswerIsOnTheWay) {
  world_.proposing = false;
  world_.run(1s);
  size_t heartbeats = 0;
  count_into<quorum::Heartbeat>(heartbeats);
  world_.proposing = true;
  ASSERT_TRUE(world_.commits());
  world_.proposing = false;
  world_.run(500ms);
  EXPECT_EQ(payload_of(world_.quorum(39)), payload_of(world_.quorum(world_.leader())));
  EXPECT_LE(heartbeats, 12);  // a payload alone would take more
}

TEST_F(FarSite, GetsPayloadsFromTheSteererIfNoFollowerReachesIt) {
  world_.passes = [](const Packet& packet) { return packet.to != 39 || packet.from == 0; };
  world_.run(1s);
  std::set<uint64_t> held;
  for (int look = 0; look < 100; ++look) {
    held.insert(payload_of(world_.quorum(39)));
    world_.run(20ms);
  }
  EXPECT_GE(held.size(), 15);  // of 40. Its own turns to pass one on would bring a fifth
}

TEST(Spread, PayloadsReachFollowersThatCannotReachEachOther) {
  Story world({.members = 40, .sites = 4});
  world.history.padding = kLargeFrame;
  const Index steerer = world.leader();
  world.passes = [&](const Packet& packet) {
    return packet.from == steerer || packet.to == steerer;
  };
  const uint64_t before = world.history.commits();
  world.run(5s);
  EXPECT_GE(world.history.commits() - before, 30);
  EXPECT_TRUE(all_hold_a_recent_payload(world));
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(Spread, SurvivesLossAndATakeover) {
  Story world({.members = 40, .sites = 4});
  world.history.padding = kLargeFrame;
  world.passes = [&](const Packet&) { return world.random.below(100) != 0; };
  const uint64_t before = world.history.commits();
  world.run(5s);
  EXPECT_GE(world.history.commits() - before, 80);
  EXPECT_EQ(world.takeovers(), 0);
  world.kill(world.leader());
  EXPECT_LT(world.takeover_time(), 400ms);
  EXPECT_EQ(world.quorum(world.leader()).payload().size(), kLargeFrame);
}

}  // namespace
}  // namespace sc::test
