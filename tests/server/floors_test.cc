// Which floor a server uses while that is being changed.

#include <gtest/gtest.h>

#include "common/wire/codec.h"
#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};
constexpr LocalTime kSent{1s};
constexpr LocalTime kBack = kSent + 20ms;

ClusterTime truth(LocalTime at) { return ClusterTime{1000h} + at.time_since_epoch(); }

std::shared_ptr<Roster> roster_with(Duration floor) {
  auto roster = std::make_shared<Roster>(Roster{.members = {{"near", "a"}, {"far", "b"}}});
  roster->settings.floors = {{"a", "b", floor}};
  roster->settings.unmasked_sites = {"a", "b"};
  return roster;
}

Timekeeper server(size_t nth, Duration floor, LocalTime now) {
  const auto roster = roster_with(floor);
  Timekeeper keeper(roster->members.at(nth), {}, 1, {{7, now}});
  keeper.set_roster(roster);
  keeper.set_frame({.era = kEra, .anchors = {id_of("far")}});
  return keeper;
}

// The poller after one exchange. The far server knows the time exactly.
Timekeeper polled(Duration own_floor, Duration their_floor, Duration outbound) {
  const LocalTime arrived = kSent + outbound;
  Timekeeper near = server(0, own_floor, kSent);
  Mail mail;
  near.on_timer(mail);
  server(1, their_floor, arrived)
      .on_message(id_of("near"), std::get<Poll>(mail.letters.at(0).message), arrived, mail);
  auto reply = std::get<PollReply>(mail.letters.back().message);
  reply.era = kEra;
  reply.answers = {{Scope::cluster, kClusterScope, {truth(arrived), truth(arrived)}}};
  near.advance({{7, kBack}}, mail);
  near.on_message(id_of("far"), reply, kBack, mail);
  return near;
}

// Of that poller's two edges.
std::pair<Duration, Duration> errors(Duration own_floor, Duration their_floor, Duration outbound) {
  ServerStatus status;
  polled(own_floor, their_floor, outbound).describe(status, kBack);
  return {status.span.value().earliest - truth(kBack), status.span.value().latest - truth(kBack)};
}

TEST(ServerFloors, OneThatBothKnowNarrowsTheSpan) {
  const auto [early, late] = errors(8ms, 8ms, 10ms);
  EXPECT_LE(early, 0ns);
  EXPECT_GE(late, 0ns);
  EXPECT_LT(late - early, 5ms);
}

// The round trip stays as it was, so it can't disprove the old floor.
TEST(ServerFloors, OneThatEitherKnowsToBeLoweredIsNotUsed) {
  for (const auto& [own, theirs] : {std::pair{8ms, 2ms}, {2ms, 8ms}}) {
    EXPECT_LE(errors(own, theirs, 18ms).first, 0ns);
    EXPECT_GE(errors(own, theirs, 2ms).second, 0ns);
    EXPECT_LE(errors(own, theirs, 2ms).first, 0ns);
    EXPECT_GE(errors(own, theirs, 18ms).second, 0ns);
  }
}

// The first reply that a new server gets may be too late to disprove the floor.
TEST(ServerFloors, ADisproofOutlastsAChangeOfMembersAndIsPassedOn) {
  Timekeeper near = polled(11ms, 11ms, 10ms);
  const auto offered = [&](Duration floor) {
    near.on_saved_settings(roster_with(floor)->settings);
    near.set_roster(roster_with(floor));
    Mail mail;
    near.on_message(id_of("far"), Poll{1}, kBack, mail);
    return std::get<PollReply>(mail.letters.at(0).message).floor;
  };
  EXPECT_EQ(offered(11ms), 0ms);
  EXPECT_EQ(offered(8ms), 8ms);
}

TEST(ServerFloors, ADisproofEndsWhenCoordinatesLowerTheFloor) {
  Timekeeper near = polled(8ms, 8ms, 10ms);
  const auto offered = [&](int32_t longitude) {
    const auto roster = roster_with(0ms);
    roster->settings.floors.clear();
    roster->settings.places = {{"a", 0, 0}, {"b", 0, longitude}};
    near.on_saved_settings(roster->settings);
    near.set_roster(roster);
    Mail mail;
    near.on_message(id_of("far"), Poll{1}, kBack, mail);
    return std::get<PollReply>(mail.letters.at(0).message).floor;
  };
  ASSERT_GT(offered(90'000'000), 11ms);
  Mail mail;
  near.on_timer(mail);
  const auto poll = std::get<Poll>(mail.letters.at(0).message);
  near.on_message(id_of("far"), PollReply{poll.nonce, 9, kBack, kBack, kEra}, kBack, mail);
  ASSERT_EQ(offered(90'000'000), 0ms);
  EXPECT_EQ(offered(91'000'000), 0ms);
  EXPECT_GT(offered(9'000'000), 0ms);
}

TEST(ServerFloors, AFreezeThatTheWallClockShowsExcusesABeat) {
  Timekeeper near = polled(11ms, 11ms, 10ms);
  Mail mail;
  for (const LocalTime now : {kBack, kBack + 1s}) near.advance({{7, now}, {}, 5ms}, mail);
  mail = {};
  near.on_message(id_of("far"), Poll{1}, kBack + 1s, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).floor, 11ms);
}

TEST(ServerFloors, OneThatOnlyAPeersStatedHoldBeatsIsLeftOutOfThatExchangeAlone) {
  Timekeeper near = server(0, 8ms, kSent);
  Mail mail;
  near.on_timer(mail);
  const auto poll = std::get<Poll>(mail.letters.at(0).message);
  near.advance({{7, kBack}}, mail);
  const PollReply reply{poll.nonce, 9, kSent + 5ms, kSent + 15ms, kEra, {}, {}, 8ms};
  near.on_message(id_of("far"), reply, kBack, mail);
  mail = {};
  near.on_message(id_of("far"), Poll{1}, kBack, mail);
  near.on_message(id_of("far"), Probe{1, {id_of("near"), id_of("far")}}, kBack, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).floor, 8ms);
  const Report& report = std::get<ProbeReply>(mail.letters.at(1).message).report;
  EXPECT_EQ(report.links.size(), 1);
  EXPECT_TRUE(report.floors.empty());
}

TEST(ServerFloors, ADisproofOutlastsARosterThatWithholdsItsFloor) {
  Timekeeper near = polled(11ms, 11ms, 10ms);
  near.set_roster(roster_with(0ms));
  near.set_roster(roster_with(11ms));
  Mail mail;
  near.on_message(id_of("far"), Poll{1}, kBack, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).floor, 0ms);
}

TEST(ServerFloors, ADisproofOutlastsARestart) {
  const auto roster = roster_with(11ms);
  Timekeeper next(roster->members.front(), polled(11ms, 11ms, 10ms).save(), 2, {{7, kBack}});
  next.set_roster(roster);
  Mail mail;
  next.on_message(id_of("far"), Poll{1}, kBack, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).floor, 0ms);
}

// The other server may lose its own disproof with its disk.
TEST(ServerFloors, EachEndDisprovesOneForItself) {
  Timekeeper near = polled(11ms, 0ms, 10ms);
  Mail mail;
  near.on_message(id_of("far"), Poll{1}, kBack, mail);
  EXPECT_EQ(std::get<PollReply>(mail.letters.at(0).message).floor, 0ms);
}

// A server on an empty disk, whose own round trips keep to the floor.
TEST(ServerFloors, ADisproofIsLearntFromTwoOtherServers) {
  auto roster = roster_with(8ms);
  roster->members.push_back({"far2", "b"});
  roster->settings.unmasked_sites = {"a"};
  Timekeeper near(roster->members.front(), {}, 1, {{7, kSent}});
  near.set_roster(roster);
  near.set_frame({.era = kEra, .anchors = {id_of("far"), id_of("far2")}});
  Mail polls;
  near.on_timer(polls);
  Mail mail;
  near.advance({{7, kBack}}, mail);
  std::vector<PollReply> told;
  for (const auto& letter : polls.letters) {
    const PollReply reply{.nonce = std::get<Poll>(letter.message).nonce,
                          .oscillator = 7,
                          .received = kSent + 10ms,
                          .replied = kSent + 10ms,
                          .disproof = {{id_of("a"), 8ms}}};
    near.on_message(letter.to, reply, kBack, mail);
    near.on_message(letter.to, Poll{1}, kBack, mail);
    told.push_back(std::get<PollReply>(mail.letters.back().message));
  }
  ASSERT_EQ(told.size(), 2);
  EXPECT_EQ(told[0].floor, 8ms);
  EXPECT_FALSE(told[0].disproof);
  EXPECT_EQ(told[1].floor, 0ms);
  EXPECT_EQ(told[1].disproof.value().site, id_of("b"));
  EXPECT_FALSE(near.disproofs().empty());
}

// The steerer would add a raised floor to a packet that took less. It may know of the rise before
// this server does, so each link says which floor its own packets kept to.
TEST(ServerFloors, ALinkIsReportedWithTheFloorOfItsOwnTime) {
  for (const Duration floor : {2ms, 8ms}) {
    Timekeeper near = polled(2ms, 2ms, 2ms);
    near.set_roster(roster_with(floor));
    Mail mail;
    near.on_message(id_of("far"), Probe{1, {id_of("near"), id_of("far")}}, kBack, mail);
    const Bytes sent = encode(std::get<ProbeReply>(mail.letters.at(0).message));
    const Report report = decode<ProbeReply>(sent).value().report;
    EXPECT_EQ(report.links.size(), 1);
    EXPECT_EQ(report.floors, std::vector<Duration>{2ms});
  }
}

// Hosts tell by the basis whether frames still come.
TEST(OwnTime, ANarrowSpanFromAnotherSiteHidesNoNewerFrame) {
  const ClusterTime now{1000s};
  const Estimate home{kSent, Span{now, now}.padded(5ms), now};
  const Estimate away{kSent, Span{now, now}.padded(1ms), now - 10s};
  const OwnTime time(kClusterScope, kEra, {home, away, std::nullopt});
  EXPECT_EQ(time.served(kSent).value().basis, now);
}

// Hosts show a cut-off server by this that others still steer.
TEST(ServersBasis, FollowsNewsThatIsTooWideToNarrowTheSpan) {
  const ClusterTime now{1000s};
  OwnTime time(kClusterScope, kEra);
  ASSERT_TRUE(time.learn(Provenance::home, {kSent, Span{now, now}.padded(1ms), now - 10s}, {}));
  ASSERT_TRUE(time.learn(Provenance::home, {kSent, Span{now, now}.padded(5ms), now}, {}));
  EXPECT_EQ(time.served(kSent).value().basis, now);
}

TEST(ServerFloors, ALinkBeginsAgainWhenItsFloorRises) {
  const auto exchange = [](LocalTime at, Duration out, Duration back) {
    return Link{1, {at, at + out}, {at + out, at + out + back}};
  };
  for (const auto& [floor, outbound] : {std::pair{2ms, 2ms}, {1ms, 2ms}, {8ms, 10ms}}) {
    Peers peers;
    peers.add(1, 1, exchange(kSent, 2ms, 18ms), 2ms, kEra.rates());
    const Link link = peers.add(1, 1, exchange(kBack, 10ms, 18ms), floor, kEra.rates()).link;
    EXPECT_EQ(link.out.received - link.out.sent, outbound);
  }
}

}  // namespace
}  // namespace sc
