// Takeovers that must happen, and takeovers that must not. All times are simulated.

#include <set>

#include "protocol/quorum/membership.h"
#include "story.h"

namespace sc::test {
namespace {

using quorum::Ack;
using quorum::Stage;
using quorum::VoteReply;
using quorum::VoteRequest;
using testing::HasSubstr;

constexpr Duration kSilence = 250ms;

bool is_vote_request(const Packet& packet) {
  const auto request = packet.as<VoteRequest>();
  return request && request->stage == Stage::vote;
}

TEST(Takeover, NeedsFourRoundTripsToTheNextPayloadAndNoDisk) {
  Story world({.members = 5});
  world.delay = [](Index, Index) { return 5ms; };
  for (Index n = 0; n < world.size(); ++n) world[n].fsync = 5s;
  world.run(1s);
  const uint64_t saves = world.saves;
  world.kill(world.leader());
  EXPECT_LE(world.takeover_time(), kSilence + 5ms + 4 * 10ms + 1ms);
  EXPECT_EQ(world.saves, saves);
  EXPECT_EQ(world.takeovers(), 1);
}

TEST(Takeover, IsAsQuickWhenTheSteerersWholeSiteIsLost) {
  Story world({.members = 48, .sites = 4});
  const std::string site = world[world.leader()].member.site;
  for (Index n = 0; n < world.size(); ++n) {
    if (world[n].member.site == site) world.kill(n);
  }
  EXPECT_LE(world.takeover_time(), kSilence + 2ms);
}

TEST(Takeover, CostsOneShortTurnForEachSuccessorThatDiedToo) {
  Story world({.members = 9});
  for (Index n = 0; n < 4; ++n) world.kill(n);
  EXPECT_LE(world.takeover_time(), kSilence + 3 * 25ms + 2ms);
  EXPECT_EQ(world.takeovers(), 1);
}

TEST(Takeover, IsNotHeldUpByTheLossOfTheFirstThirdOfALongRoster) {
  Story world({.members = 255});
  for (Index n = 0; n < 85; ++n) world.kill(n);
  EXPECT_LE(world.takeover_time(), 2 * kSilence);
  EXPECT_EQ(world.takeovers(), 1);
}

// The steerer dies with all who would stand next, short of a majority.
TEST(Takeover, IsQuickAndSingleWhicheverMinorityDies) {
  for (const size_t members : {51, 255}) {
    for (const Duration round_trip : {Duration{200us}, Duration{16ms}, Duration{140ms}}) {
      Story world({.members = members, .sites = 5});
      world.delay = [&](Index, Index) {
        return round_trip / 2 + Duration(world.random.below(round_trip.count() / 16));
      };
      world.run(500ms);
      quorum::Configuration configuration;
      for (Index n = 0; n < members; ++n) configuration.seats.push_back({world[n].member});
      const quorum::Membership membership(configuration);
      ASSERT_EQ(world.leader(), membership.succession().front());
      for (size_t n = 0; n < members / 2; ++n) world.kill(membership.succession()[n]);
      const uint64_t packets = world.packets;
      const Duration taken = world.takeover_time();
      fmt::print("{} of {} die, round trip {} us: {} ms, {} packets\n", members / 2, members,
                 round_trip / 1us, taken / 1ms, world.packets - packets);
      EXPECT_LE(taken, 3 * kSilence + 6 * round_trip);
      world.run(1500ms);
      EXPECT_EQ(world.takeovers(), 1);
    }
  }
}

struct Conditions {
  Duration round_trip;
  unsigned loss_percent;
  Duration fsync;
};

Duration time_one_takeover(const Conditions& conditions, uint64_t seed) {
  Story world({.members = 12, .sites = 4, .seed = seed});
  for (Index n = 0; n < world.size(); ++n) world[n].fsync = conditions.fsync;
  world.delay = [&](Index from, Index to) {
    const Duration way = from / 3 == to / 3 ? 100us : conditions.round_trip / 2;
    return way + Duration(world.random.below(way.count() / 8));
  };
  world.passes = [&](const Packet&) { return world.random.below(100) >= conditions.loss_percent; };
  world.run(1s + Duration(world.random.below(200'000'000)));
  world.kill(world.leader());
  const Duration taken = world.takeover_time();
  world.run(2s);
  EXPECT_EQ(world.takeovers(), 1) << seed;
  return taken;
}

TEST(Takeover, HappensOnceOnLongLossyLinksAndSlowDisks) {
  for (const Conditions& conditions : std::vector<Conditions>{
           {200us, 0, 2ms}, {16ms, 0, 2ms}, {16ms, 0, 2s}, {16ms, 5, 2ms}, {140ms, 5, 2ms}}) {
    std::vector<Duration> times(50);
    for (size_t n = 0; n < times.size(); ++n) times[n] = time_one_takeover(conditions, n + 1);
    std::ranges::sort(times);
    EXPECT_LE(times.back(), 2s);
    fmt::print("round trip {} us, loss {}%, fsync {} ms: median {} ms, worst {} ms\n",
               conditions.round_trip / 1us, conditions.loss_percent, conditions.fsync / 1ms,
               times[times.size() / 2] / 1ms, times.back() / 1ms);
  }
}

TEST(Takeover, BuildsOnAPayloadThatTheSuccessorMissed) {
  Story world({.members = 3});
  ASSERT_EQ(world.leader(), 0);
  world.isolate({1});
  world.run(150ms);
  const Payload committed = payload_of(world.quorum(2));
  ASSERT_GT(committed, payload_of(world.quorum(1)));
  world.kill(0);
  world.run(60ms);
  world.heal();
  world.proposing = false;
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.leader(), 1);
  EXPECT_EQ(payload_of(world.quorum(1)), committed);
}

TEST(Takeover, FetchesANewerMembershipBeforeItWins) {
  Story world({.members = 5});
  world.isolate({1});
  ASSERT_THAT(remove(world, 0, 4), kDone);
  world.kill(0);
  world.kill(4);
  world.heal();
  ASSERT_TRUE(world.calm_down());
  EXPECT_FALSE(world.is_member(4));
}

TEST(Takeover, DoesNotWaitForAMembershipThatDiedWithTheSteerer) {
  Story world({.members = 5});
  world.passes = [](const Packet& packet) { return !packet.as<quorum::Fetched>(); };
  ASSERT_THAT(remove(world, 0, 4, 1ms), kPending);
  world.kill(0);
  EXPECT_LE(world.takeover_time(), kSilence + 2ms);
}

TEST(FormerSteerer, CommitsNothingOnWakingAndCausesNoSecondTakeover) {
  Story world({.members = 5});
  world.pause(0);
  world.takeover_time();
  world.run(1s);
  // It hears nothing of its successor, but its own heartbeats and their answers get through.
  const Epoch old_epoch = world.quorum(0).epoch();
  const Index successor = world.leader();
  world[0].backlog.resize(1);
  world.passes = [&](const Packet& packet) { return packet.from != successor; };
  world.resume(0);
  world.run(100ms);
  for (const Index n : world.followers()) {
    if (n != 0) {
      EXPECT_GT(world.quorum(n).epoch(), old_epoch);
    }
  }
  EXPECT_NE(world.quorum(0).standing(), Standing::steering);
  world.heal();
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.takeovers(), 1);
}

TEST(FormerSteerer, CannotCommitThroughThoseWhoVotedForItsSuccessor) {
  Story world({.members = 3});
  world.pause(0);
  // Server 1 wins with server 2's vote, which then hears only server 0.
  world.passes = [](const Packet& packet) { return !packet.as<quorum::Heartbeat>(); };
  ASSERT_TRUE(world.run_until([&] { return world.takeovers() == 1; }));
  world.isolate({1});
  const uint64_t commits = world.history.commits();
  world[0].backlog.resize(1);
  world.resume(0);
  world.run(200ms);
  EXPECT_EQ(world.history.commits(), commits);
}

TEST(FormerSteerer, ReturnsAsAFollowerHoweverItLeft) {
  Story world({.members = 5});
  for (size_t way = 0; way < 3; ++way) {
    const Index old = world.leader();
    if (way == 0) world.kill(old);
    if (way == 1) world.power_off(old);
    if (way == 2) world.isolate({old});
    world.takeover_time();
    world.run(3s);
    world.start(old);
    world.heal();
    ASSERT_TRUE(world.calm_down());
    world.run(3s);
    EXPECT_EQ(world.takeovers(), way + 1);
  }
}

TEST(Steerer, ThatTalksButCannotHearIsReplacedAndStepsDown) {
  Story world({.members = 5});
  world.passes = [](const Packet& packet) { return packet.to != 0; };
  EXPECT_LE(world.takeover_time(), 2 * kSilence + 130ms);
  EXPECT_THAT(world.wait_of(0), HasSubstr("no majority answers"));
  world.run(1500ms);
  EXPECT_NE(world.quorum(0).standing(), Standing::steering);
  world.run(5s);
  EXPECT_EQ(world.takeovers(), 1);
}

TEST(Steerer, IsNotKeptSteeringByReplayedAnswers) {
  Story world({.members = 3});
  std::vector<Packet> recorded;
  world.passes = [&](const Packet& packet) {
    recorded.push_back(packet);
    return true;
  };
  world.run(1s);
  world.heal();
  world.kill(1);
  world.kill(2);
  const LocalTime deserted = world.now();
  for (const Packet& packet : recorded) {
    world.run(30ms);
    world.deliver(packet);
    if (world.now() > deserted + 2 * kSilence + 130ms && world.steerer()) {
      ASSERT_THAT(world.wait_of(0), HasSubstr("no majority answers"));
    }
  }
  EXPECT_EQ(world.steerer(), std::nullopt);
}

TEST(Steerer, GoesFromAToBToAAmidReplaysOfEverything) {
  Story world({.members = 3});
  std::vector<Packet> recorded;
  world.passes = [&](const Packet& packet) {
    recorded.push_back(packet);
    return true;
  };
  ASSERT_THAT(transfer(world, 2, 1), kDone);
  world.run(200ms);
  ASSERT_THAT(transfer(world, 2, 0), kDone);
  world.run(200ms);
  world.heal();
  std::ranges::shuffle(recorded, world.random);
  for (const Packet& packet : recorded) {
    world.deliver(packet);
    world.run(5ms);
  }
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.leader(), 0);
  EXPECT_EQ(world.takeovers(), 2);
}

TEST(NoTakeover, ByADeafServer) {
  Story world({.members = 5});
  world.passes = [](const Packet& packet) { return packet.to != 1; };
  world.run(10s);
  world.heal();
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(NoTakeover, ByAServerThatHearsAllButTheSteerer) {
  Story world({.members = 5});
  world.passes = [](const Packet& packet) {
    return packet.to != 1 || !packet.as<quorum::Heartbeat>();
  };
  world.run(5s);
  EXPECT_THAT(world.wait_of(1), HasSubstr("other servers hear the steerer s0"));
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(NoTakeover, WhenTheWholeMachineStalls) {
  Story world({.members = 5});
  for (int stall = 0; stall < 20; ++stall) {
    for (Index n = 0; n < world.size(); ++n) world.pause(n);
    world.run(3s);
    for (Index n = 1; n < world.size(); ++n) world.resume(n);
    world.run(100ms);
    world.resume(0);
    ASSERT_TRUE(world.commits());
    world.run(Duration(world.random.below(100'000'000)));
  }
  EXPECT_EQ(world.takeovers(), 0);
}

TEST(NoTakeover, WhileMostServersAreStarvedOfTheProcessor) {
  Story world({.members = 9});
  for (int round = 0; round < 60; ++round) {
    for (Index n = 3; n < world.size(); ++n) {
      world.after(Duration(world.random.below(200'000'000)), [&world, n] {
        world.resume(n);
        world.after(2ms, [&world, n] { world.pause(n); });
      });
    }
    world.run(800ms);
  }
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_GT(world.history.commits(), 50);
}

TEST(NoTakeover, ByAServerOfAnotherCluster) {
  Story world({.members = 3});
  world.power_off(2);
  ++world.keys.cluster;
  world[2].disk = founding_record(world.keys.cluster, *world.quorum(0).roster(), 1'000'000);
  world.start(2);
  world.run(5s);
  EXPECT_TRUE(world.commits());
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_GT(world.status(0).rejected_packets, 0);
  EXPECT_EQ(world.quorum(2).standing(), Standing::catching_up);
}

TEST(NoTakeover, ByAVoterWhoseCandidateFailed) {
  Story world({.members = 5});
  // Servers 1 to 3 miss the steerer, and server 1 gets server 2's vote alone before it dies.
  world.passes = [&](const Packet& packet) {
    if (!is_vote_request(packet)) return !packet.as<quorum::Heartbeat>() || packet.to == 4;
    if (packet.to == 2) world.after(1ms, [&] { world.kill(1); });
    return packet.to == 2;
  };
  ASSERT_TRUE(world.run_until([&] { return !world.runs(1); }));
  std::set<quorum::Incarnation> incarnations;
  world.passes = [&](const Packet& packet) {
    if (packet.from == 2 && packet.as<Ack>()) incarnations.insert(packet.as<Ack>()->incarnation);
    return true;
  };
  world.run(2s);
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.takeovers(), 0);
  EXPECT_EQ(incarnations.size(), 2);  // its vote can never be counted with its acknowledgements
}

TEST(Voter, BacksOneCandidateInAnEpochEvenAcrossARestart) {
  Story world({.members = 5});
  world.kill(0);
  // Two candidates, unaware of each other, ask for votes in the same epoch.
  std::map<Index, Packet> requests;
  world.passes = [&](const Packet& packet) {
    if (packet.to == 4 && is_vote_request(packet)) requests.emplace(packet.from, packet);
    return !is_vote_request(packet) && (packet.from > 2 || packet.to > 2);
  };
  ASSERT_TRUE(world.run_until([&] { return requests.contains(1) && requests.contains(2); }));
  ASSERT_EQ(requests[1].as<VoteRequest>()->epoch, requests[2].as<VoteRequest>()->epoch);
  std::vector<quorum::VoteResult> results;
  world.passes = [&](const Packet& packet) {
    if (packet.from == 4 && packet.as<VoteReply>())
      results.push_back(packet.as<VoteReply>()->result);
    return false;
  };
  world.run(1ms);
  results.clear();
  world.deliver(requests[1]);
  world.kill(4);
  world.start(4);
  world.run(200ms);
  world.deliver(requests[2]);
  EXPECT_THAT(results,
              testing::ElementsAre(quorum::VoteResult::granted, quorum::VoteResult::refused));
}

TEST(Majority, IsBackAtWorkSoonAfterALongPause) {
  Story world({.members = 7});
  world.kill(0);
  for (Index n = 3; n < 7; ++n) world.pause(n);
  world.run(60s);
  EXPECT_THAT(world.wait_of(1), HasSubstr("only 2 of 7 servers answer, and a majority is 4"));
  EXPECT_THAT(world.wait_of(1), HasSubstr("start or reconnect s0, s3, s4 and 2 more"));
  EXPECT_GE(world.status(1).wait->so_far, 59s);
  for (Index n = 3; n < 7; ++n) world.resume(n);
  EXPECT_LE(world.takeover_time(), 600ms);
  ASSERT_TRUE(world.calm_down());
  EXPECT_EQ(world.wait_of(1), "");
}

TEST(OneWayCut, AFollowerThatCannotAskForTheNewSeatsSaysThatItIsNotHeard) {
  Story world({.members = 5});
  const Index mute = world.followers().back();
  world.passes = [&](const Packet& packet) { return packet.from != mute; };
  world.reboot(world.followers().front());
  world.run(5s);
  EXPECT_THAT(world.wait_of(mute), testing::HasSubstr("the steerer doesn't hear it"));
  world.heal();
  world.run(1s);
  EXPECT_EQ(world.wait_of(mute), "");
}

TEST(OneWayCut, AFollowerThatNobodyHearsSaysSo) {
  Story world({.members = 11});
  const Index mute = world.followers().back();
  world.passes = [&](const Packet& packet) { return packet.from != mute; };
  world.run(5s);
  EXPECT_THAT(world.wait_of(mute), testing::HasSubstr("the steerer doesn't hear it"));
  for (const Index other : world.followers()) {
    EXPECT_EQ(world.status(other).standing == Standing::following, other != mute);
  }
  world.heal();
  world.run(1s);
  EXPECT_EQ(world.wait_of(mute), "");
}

}  // namespace
}  // namespace sc::test
