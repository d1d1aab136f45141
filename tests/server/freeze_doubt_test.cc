// What ends a server's doubt after a forward step of its wall clock.

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

// Server 1 is under test. Servers 1 to 3 are in site a, and 4 to 6 in b. Packets take `queued`.
class AfterAStep : public testing::Test {
 protected:
  static constexpr Era kEra{1, 100, 150, 250ms};
  static constexpr Duration kStep = 100ms;
  static constexpr uint64_t kOwnMachine = 1;
  static constexpr uint64_t kHostsMachine = 99;
  using Names = std::vector<std::string>;

  AfterAStep() {
    configure();
    run(100ms, {"2", "3", "4", "5", "6"});
  }
  void configure() {
    Frame frame{.era = kEra};
    for (const Member& member : roster.members) frame.anchors.push_back(member.id());
    keeper.set_roster(std::make_shared<Roster>(roster));
    keeper.set_frame(frame);
  }
  void restart() {
    keeper = Timekeeper(roster.members.front(), keeper.save(), 2, {{7, now}, {}, steps});
    configure();
  }
  void step(bool frozen) {
    steps += kStep;
    lost += frozen ? kStep : 0ns;
    run(0ms, {});
  }

  void hear_host(WallClock wall_clock, const Address& from = Address::v4(100, 1),
                 Duration late = 0ns) {
    keeper.on_wall_clock({.from = from,
                          .era = kEra,
                          .times = {{HandedTime{kClusterScope, around(late)}}},
                          .received = {7, now},
                          .clock = hosts_machine,
                          .wall_clock = wall_clock});
  }
  void run_beside_a_stepped_site(Duration length) { run(length, {"4", "5"}, /*in_doubt=*/true); }

  // Only the peers listed answer. Those in doubt give no time.
  void run(Duration length, const Names& peers, bool in_doubt = false) {
    const LocalTime end = now + length;
    do {
      now += 60ms;
      Mail polls;
      keeper.advance({{7, now}, {}, steps}, polls);
      keeper.on_timer(polls);
      for (const std::string& name : peers) {
        const auto letter = std::ranges::find(polls.letters, id_of(name), &Mail::Letter::to);
        if (letter == polls.letters.end()) continue;
        const LocalTime theirs = now + queued + lost - behind[name];
        const Span span = around(behind[name]);
        PollReply reply{std::get<Poll>(letter->message).nonce, letter->to, theirs, theirs, kEra};
        reply.in_doubt = in_doubt;
        reply.hosts = peers_hosts;
        reply.machines = peers_machines;
        if (!in_doubt)
          reply.answers = {{Scope::cluster, kClusterScope, {span.latest, span.earliest}}};
        if (!in_doubt && peers_give_site)
          reply.answers.push_back({Scope::site, id_of("a"), {span.latest, span.earliest}});
        keeper.on_message(letter->to, reply, now + 2 * queued, mail);
      }
    } while (now < end);
  }

  Span around(Duration late = 0ns) const {
    const ClusterTime time = ClusterTime{1000h} + (now + lost - late).time_since_epoch();
    return Span{time, time}.padded(1ms);
  }
  // What hosts would be told.
  std::optional<Span> given() const {
    Service service;
    keeper.describe(service);
    const auto& estimate = service.times.cluster().estimate;
    if (!estimate || service.wall_steps != steps) return std::nullopt;
    return estimate->span;
  }
  bool cleared() const { return given() && keeper.oscillator() == first; }
  bool covered() const {
    const auto span = given();
    return span && keeper.oscillator() != first && span->half_width() > kStep / 2 &&
           span->latest > around().center();
  }

  Roster roster{
      .members = {{"1", "a"}, {"2", "a"}, {"3", "a"}, {"4", "b"}, {"5", "b"}, {"6", "b"}}};
  LocalTime now{1s};
  Duration steps{};
  Duration lost{};                         // by this server's counter
  std::map<std::string, Duration> behind;  // what each peer's has lost
  Duration queued{};
  uint64_t hosts_machine = kHostsMachine;
  bool peers_give_site = false;  // its time, besides the cluster's
  HostNews peers_hosts;
  std::vector<MachineNews> peers_machines;
  Mail mail;
  Timekeeper keeper{roster.members.front(), {}, 1, {{7, now}, {}, {}, kOwnMachine}};
  OscillatorId first = keeper.oscillator();
};

TEST_F(AfterAStep, AServerGivesNoTimeAndNoReportWhileNobodyIsHeard) {
  ASSERT_TRUE(given());
  step(true);
  run(120ms, {});
  EXPECT_FALSE(given());
  mail = {};
  keeper.on_message(id_of("2"), Probe{1, {id_of("1")}}, now, mail);
  keeper.on_message(id_of("2"), Poll{1}, now, mail);
  ASSERT_EQ(mail.letters.size(), 1);
  const auto& reply = std::get<PollReply>(mail.letters.front().message);
  EXPECT_TRUE(reply.in_doubt && reply.answers.empty());
}

TEST_F(AfterAStep, AServerLooksForWitnessesOftenEnoughToMeetLateOnes) {
  step(false);
  EXPECT_LE(keeper.next_timer() - now, 11ms);
}

TEST_F(AfterAStep, TimeAloneNeverClearsTheDoubtButCoversTheStep) {
  step(true);
  run(1min, {});
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, TheNoteIsDueAsSoonAsASpanThatWasTooWideCanBeReadAgain) {
  steps += 1s;
  run(1s, {});
  const Timekeeper::Outline lapsed = keeper.outline();
  run(100ms, {"2", "3"});
  ASSERT_LT(given().value().half_width(), 5ms);
  EXPECT_NE(keeper.outline(), lapsed);
}

TEST_F(AfterAStep, AStepBackChangesNothingAndHidesNoLaterOne) {
  steps -= 1h;
  run(0ms, {});
  EXPECT_TRUE(cleared());
  step(true);
  EXPECT_FALSE(given());
}

TEST_F(AfterAStep, TheDoubtOutlastsARestart) {
  step(true);
  restart();
  run(120ms, {});
  EXPECT_FALSE(given());
  run(1s, {});
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, ThatNoProcessSawTheTimeIsDroppedAndTakenFromPeers) {
  for (const bool stopped : {false, true}) {
    now += 1s;
    lost += 50ms;
    steps += 50ms - 80ms;
    if (stopped) restart();
    run_beside_a_stepped_site(1s);
    EXPECT_FALSE(given()) << stopped;
    run(100ms, {"2", "3"});
    EXPECT_GT(given().value().latest, around().center()) << stopped;
  }
}

using UnpinnedAnchor = AfterAStep;

TEST_F(UnpinnedAnchor, AsksItsHostsOnlyUntilTheSteererHasReachedIt) {
  const auto asks_after = [&](Duration length) {
    run(length, {"2", "3"});
    Service service;
    keeper.describe(service);
    return service.wants_handback;
  };
  peers_give_site = true;
  EXPECT_TRUE(asks_after(10s));
  keeper.on_message(id_of("2"), Probe{1, {id_of("1"), id_of("2"), id_of("3")}}, now, mail);
  EXPECT_FALSE(asks_after(6s));
}

TEST_F(AfterAStep, ARestartedServerDoesNotTakeTheClusterToHaveNoHosts) {
  hear_host(WallClock::steady);
  restart();
  run(100ms, {"2", "3", "4", "5", "6"});
  step(false);
  run_beside_a_stepped_site(1s);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, TwoServersOfAnotherSiteThatStepsTooClearIt) {
  step(false);
  run(0ms, {"4", "5"}, /*in_doubt=*/true);
  EXPECT_TRUE(cleared());
}

TEST_F(AfterAStep, NotIfTheClusterHasHostsAndNoneOfThemStepped) {
  hear_host(WallClock::steady);
  step(false);
  hear_host(WallClock::steady);
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, NorIfOnlyPeersKnowOfThoseHostsAndNoneIsHeardAfterTheThaw) {
  peers_hosts.asked_ago = 1min;
  run(0ms, {"2"});
  peers_hosts = {};
  step(false);
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, AHostMayStepALittleEarlier) {
  hear_host(WallClock::stepped);
  run(120ms, {});
  step(false);
  run_beside_a_stepped_site(0ms);
  EXPECT_TRUE(cleared());
}

TEST_F(AfterAStep, OrALittleLaterOrAskOnlyAnotherServer) {
  hear_host(WallClock::steady);
  step(false);
  run_beside_a_stepped_site(120ms);
  EXPECT_FALSE(given());
  peers_hosts.stepped_ago = 1ms;
  run(0ms, {"2"}, /*in_doubt=*/true);
  run(0ms, {});
  EXPECT_TRUE(cleared());
}

TEST_F(AfterAStep, AServerTellsItsPeersHowLongAgoAHostDid) {
  hear_host(WallClock::stepped);
  run(0ms, {});
  hear_host(WallClock::steady);
  mail = {};
  keeper.on_message(id_of("4"), Poll{1}, now, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).hosts, (HostNews{0ms, 60ms}));
}

TEST_F(AfterAStep, AHostsOlderStepClearsNothing) {
  hear_host(WallClock::stepped);
  run(240ms, {});
  step(false);
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, NorDoesOneWhoseRequestIsLate) {
  step(false);
  hear_host(WallClock::stepped, Address::v4(100, 1), /*late=*/3s);
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, NorDoesTheStepOfAnAgentOnAServersMachine) {
  roster.members.back().wan_address = Address::v4(6, 7000);
  configure();
  hear_host(WallClock::steady);
  step(false);
  hear_host(WallClock::stepped, Address::v4(6, 1));
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

// The agent sends from an address that is no server's.
class BesideAServer : public AfterAStep {
 protected:
  // Another host is known, and has not stepped.
  bool bears_out_a_step() {
    peers_hosts.asked_ago = 0s;
    run(200ms, {"2", "3", "4", "5"});
    step(false);
    hear_host(WallClock::stepped);
    run_beside_a_stepped_site(0ms);
    return cleared();
  }
};

TEST_F(BesideAServer, AnAgentBearsOutNoStepOfThatServer) {
  hosts_machine = kOwnMachine;
  EXPECT_FALSE(bears_out_a_step());
}

TEST_F(BesideAServer, NorOfOneThatTheServerHasPolled) {
  keeper.on_message(id_of("6"), Poll{1, kHostsMachine}, now, mail);
  EXPECT_FALSE(bears_out_a_step());
}

TEST_F(BesideAServer, NorOfOneThatKnowsTheServerOnlyThroughPeers) {
  peers_machines = {{id_of("6"), kHostsMachine, 1s}};
  EXPECT_FALSE(bears_out_a_step());
}

TEST_F(BesideAServer, AnOlderWordDoesNotMoveTheServer) {
  keeper.on_message(id_of("6"), Poll{1, kHostsMachine}, now, mail);
  peers_machines = {{id_of("6"), 6, 1s}};
  EXPECT_FALSE(bears_out_a_step());
}

TEST_F(BesideAServer, AnAgentIsAHostOnceTheServerHasMoved) {
  keeper.on_message(id_of("6"), Poll{1, kHostsMachine}, now, mail);
  peers_machines = {{id_of("6"), 6, 0s}};
  EXPECT_TRUE(bears_out_a_step());
}

TEST_F(BesideAServer, AnAgentIsNotWaitedFor) {
  keeper.on_message(id_of("6"), Poll{1, kHostsMachine}, now, mail);
  hear_host(WallClock::steady);
  step(false);
  run_beside_a_stepped_site(0ms);
  EXPECT_TRUE(cleared());
}

TEST_F(AfterAStep, HostsThatDoNotSayOrCanNoLongerReadAreNotWaitedFor) {
  hear_host(WallClock::unsaid);
  peers_hosts.asked_ago = kEra.readable_for() + 1s;
  step(false);
  run_beside_a_stepped_site(0ms);
  EXPECT_TRUE(cleared());
}

TEST_F(AfterAStep, ARemoteReaderIsAHostThatHasNotStepped) {
  hosts_machine = 0;
  hear_host(WallClock::unsaid);
  step(false);
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, ServersOfItsOwnSiteDoNot) {
  step(true);
  behind["2"] = behind["3"] = kStep;
  run(5s, {"2", "3"}, /*in_doubt=*/true);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, NorDoesOneFarServerThatLostAsMuch) {
  step(true);
  behind["4"] = kStep;
  run(5s, {"4"}, /*in_doubt=*/true);
  EXPECT_TRUE(covered());
}

// A loss that is shorter than the round trip would go unseen, and they can narrow the span again.
TEST_F(AfterAStep, NorDoServersOfASiteThatSawNoStep) {
  step(false);
  run(500ms, {"4", "5"});
  EXPECT_NE(keeper.oscillator(), first);
  EXPECT_LT(given().value().half_width(), 2ms);
}

TEST_F(AfterAStep, OneWitnessOfLostTimeOutweighsAllOthers) {
  step(true);
  behind["5"] = behind["6"] = kStep;
  run(400ms, {"4", "5", "6"}, /*in_doubt=*/true);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, PeersThatHaveTimeLetItCoverTheStepAndNarrowAgain) {
  step(true);
  run(500ms, {"2", "3"});
  EXPECT_NE(keeper.oscillator(), first);
  EXPECT_EQ(intersect(given().value(), around()), around());
  EXPECT_LT(given().value().half_width(), 2ms);
}

TEST_F(AfterAStep, FrozenPeersWhoseStepsComeALittleLaterDoNot) {
  step(true);
  behind["2"] = behind["3"] = kStep;
  run(120ms, {"2", "3"});
  run(1s, {"2", "3"}, /*in_doubt=*/true);
  EXPECT_TRUE(covered());
}

// The wall clock was behind before the freeze.
TEST_F(AfterAStep, ServersShowALossOfFarLessThanTheStep) {
  lost += kStep / 10;
  step(false);
  run(400ms, {"4", "5"}, /*in_doubt=*/true);
  EXPECT_TRUE(covered());
}

TEST_F(AfterAStep, LateWitnessesBoundTheLossAndOnlyThatIsCovered) {
  queued = 5ms;
  lost += 4ms;  // which replies that are so late can't show
  step(false);
  run_beside_a_stepped_site(400ms);
  EXPECT_FALSE(cleared());
  EXPECT_GT(given().value().latest, around().center());
  EXPECT_LT(given().value().half_width(), 6ms);
}

TEST_F(AfterAStep, OneLateWitnessWithAWrongCounterBoundsNothing) {
  queued = 25ms;
  lost += 20ms;
  behind["4"] = 40ms;
  step(false);
  run_beside_a_stepped_site(400ms);
  EXPECT_GT(given().value().latest, around().center());
}

TEST_F(AfterAStep, NorDoLateWitnessesIfNoHostStepped) {
  queued = 5ms;
  hear_host(WallClock::steady);
  step(true);
  behind["4"] = behind["5"] = kStep;
  run_beside_a_stepped_site(400ms);
  EXPECT_TRUE(covered());
}

// The other site's servers may be a round trip later, and have no other witnesses.
TEST_F(AfterAStep, AClearedServerStaysAWitnessForAsLongAsItsDoubtWouldHaveLasted) {
  const auto tells_of_step = [&](const std::string& peer) {
    mail = {};
    keeper.on_message(id_of(peer), Poll{1}, now, mail);
    return std::get<PollReply>(mail.letters.at(0).message).in_doubt;
  };
  step(false);
  run(0ms, {"4", "5"}, /*in_doubt=*/true);
  ASSERT_TRUE(cleared());
  EXPECT_TRUE(tells_of_step("4"));
  EXPECT_FALSE(tells_of_step("2"));
  run(200ms, {});
  EXPECT_FALSE(tells_of_step("4"));
  EXPECT_TRUE(cleared());
}

}  // namespace
}  // namespace sc
