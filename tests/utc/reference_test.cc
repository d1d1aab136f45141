#include <gmock/gmock.h>

#include "fake_chronyd.h"
#include "protocol/utc/chrony.h"
#include "support/basics.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

constexpr UtcTime kEndOfJune{1'814'400'000s};
constexpr const char* kListWithLeap =
    "#@ 4040000000\n3692217600 37\n4023388800 38 # 1 Jul 2027\n#h 0\n";
constexpr const char* kListWithout = "#@ 4040000000\n3692217600 37\n#h 0\n";
constexpr const char* kExpiredList = "#@ 3991593600\n3692217600 37\n#h 0\n";

ReferenceState state_of(const Tracked& tracked) {
  const auto tracking = parse_tracking(tracking_reply(tracked, 1), 1);
  return tracking ? ReferenceState::good : tracking.error();
}

TEST(Chrony, AReplyGivesTheCorrectionAndItsBound) {
  const Bytes reply = tracking_reply({.leap = 1, .correction = -0.25, .updated = 1000}, 0x01020304);
  const Tracking tracking = parse_tracking(reply, 0x01020304).value();
  EXPECT_EQ(tracking.correction, -250ms);
  EXPECT_GE(tracking.bound, 100us);
  EXPECT_LE(tracking.bound, 100'040ns);
  EXPECT_EQ(tracking.updated, UtcTime{1000s});
  EXPECT_EQ(tracking.interval, 64s);
  EXPECT_EQ(tracking.leap, -1s);
  EXPECT_FALSE(parse_tracking(reply, 0x01020305));
  EXPECT_FALSE(parse_tracking(ByteView(reply).first(103), 0x01020304));
}

TEST(Chrony, AReplySaysHowChronydMovesItsOwnTime) {
  const Bytes reply = tracking_reply({.last_offset = -0.125, .frequency_ppm = -30.5}, 1);
  const Tracking tracking = parse_tracking(reply, 1).value();
  EXPECT_EQ(tracking.taken_off, -125ms);
  EXPECT_EQ(tracking.trim_ppm, 31);
}

TEST(Chrony, ALargeCorrectionIsRoundedWithinTheBound) {
  const Tracking tracking =
      parse_tracking(tracking_reply({.correction = 1e6 + 0.06}, 1), 1).value();
  EXPECT_LE(abs(tracking.correction - (1'000'000s + 60ms)), tracking.bound);
}

TEST(Chrony, OnlyTheSelectedSourceGivesAMeasurement) {
  const Bytes reply = source_reply(Source{.age = 3, .ahead = -0.25}, 7);
  const Measurement measurement = parse_source(reply, 7).value().selected.value();
  EXPECT_EQ(measurement.ahead, -250ms);
  EXPECT_GE(measurement.error, 100us);
  EXPECT_LE(measurement.error, 100'040ns);
  EXPECT_EQ(measurement.age, 4s);
  EXPECT_FALSE(parse_source(reply, 8));
  EXPECT_FALSE(parse_source(tracking_reply({}, 7), 7));
  for (const Source& other : {Source{.state = 4}, Source{.error = -1}, Source{.ahead = 1e12}}) {
    const SourceReply parsed = parse_source(source_reply(other, 7), 7).value();
    EXPECT_TRUE(parsed.listed);
    EXPECT_FALSE(parsed.selected);
  }
  EXPECT_FALSE(parse_source(source_reply(std::nullopt, 7), 7).value().listed);
}

TEST(Chrony, AReferenceClocksMeasurementReachesAPollFurtherBack) {
  Bytes reply = source_reply(Source{.age = 3}, 7);
  const auto age = [&] { return parse_source(reply, 7).value().selected.value().age; };
  reply.at(49) = 3;  // a poll of 8 s
  EXPECT_EQ(age(), 4s);
  reply.at(55) = 2;  // a reference clock
  EXPECT_EQ(age(), 12s);
  reply.at(48) = reply.at(49) = 0xff;  // a poll of half a second
  EXPECT_EQ(age(), 4500ms);
}

TEST(Chrony, ASourceWithNoSampleSaysSoByItsAge) {
  for (const uint32_t age : {3U, 0xffffffffU})
    EXPECT_EQ(
        parse_source(source_reply(Source{.state = 1, .age = age}, 7), 7).value().newest.has_value(),
        age == 3);
}

TEST(Chrony, APollOfUnderEightSecondsIsQuick) {
  Bytes reply = source_reply(Source{}, 7);
  for (const uint8_t poll : {2, 3}) {
    reply.at(49) = poll;
    EXPECT_EQ(parse_source(reply, 7).value().selected.value().polls_quickly, poll == 2);
  }
}

TEST(Chrony, ASymmetricPeerSaysSoByItsMode) {
  Bytes reply = source_reply(Source{}, 7);
  for (const uint8_t mode : {0, 1, 2}) {
    reply.at(55) = mode;
    EXPECT_EQ(parse_source(reply, 7).value().selected.value().from_peer, mode == 1);
  }
}

TEST(Chrony, BothRepliesNameASourceAlike) {
  Bytes source = source_reply(Source{}, 7);
  Bytes tracking = tracking_reply({.source = 0x47000000}, 7);
  const auto id = [&] { return parse_source(source, 7).value().id; };
  source.at(28) = 0x47;
  EXPECT_EQ(parse_tracking(tracking, 7).value().source, id());
  source.at(43) = 1;
  EXPECT_NE(parse_tracking(tracking, 7).value().source, id());
  tracking.at(32) = 0x47;
  tracking.at(47) = 1;
  tracking.at(49) = 2;  // IPv6
  EXPECT_EQ(parse_tracking(tracking, 7).value().source, id());
}

TEST(Chrony, OnlyASourceOfUtcCounts) {
  EXPECT_EQ(state_of({.leap = 3}), ReferenceState::unsynchronized);
  EXPECT_EQ(state_of({.dispersion = -1}), ReferenceState::unsynchronized);
  EXPECT_EQ(state_of({.correction = 1e12}), ReferenceState::unsynchronized);
  EXPECT_EQ(state_of({.source = 0x7f7f0101}), ReferenceState::no_source);
  EXPECT_EQ(state_of({.stratum = 16}), ReferenceState::no_source);
  EXPECT_EQ(state_of({.stratum = 15}), ReferenceState::good);
}

// With a new measurement that bears chronyd out, and is narrower than its bound.
ReferenceReading read_at(Reference& reference, UtcTime now, Tracking tracking) {
  const auto read = [&](UtcTime at) {
    const WallReading clocks{at.time_since_epoch()};
    return reference.read(tracking, 1, clocks, clocks, 100);
  };
  for (const Duration ahead : {1ns, 0ns}) {
    std::ignore = read(now - 1us);
    tracking.measurement = Measurement{.ahead = ahead, .error = 2ns};
  }
  return read(now).value();
}

ReferenceReading read_at(Reference& reference, UtcTime now, bool leap = false, Duration age = 0s) {
  return read_at(reference, now, {0s, 100us, now - age, 64s, leap ? -1s : 0s});
}

TEST(Reference, AChronydThatHasLostItsSourcesAgesAtTheOscillatorsBound) {
  Reference reference;
  EXPECT_EQ(read_at(reference, kEndOfJune - 100h, false, 8 * 64s).utc.half_width(), 100us);
  EXPECT_EQ(read_at(reference, kEndOfJune - 100h, false, 8 * 64s + 10s).utc.half_width(), 1100us);
}

TEST(Reference, AnOutageIsNotTakenForALongPoll) {
  Reference reference;
  UtcTime updated = kEndOfJune - 100h;
  const auto half_width = [&](Duration interval, Duration age) {
    return read_at(reference, updated + age, {0s, 100us, updated, interval}).utc.half_width();
  };
  for (int n = 0; n < 20; ++n, updated += 2s) half_width(2s, 0s);
  for (int flap = 0; flap < 5; ++flap, updated += 500s)
    EXPECT_EQ(half_width(500s, 8 * 2s + 10s), 1100us);
  // A poll that stays long is believed.
  for (int n = 0; n < 5; ++n, updated += 500s) half_width(500s, 0s);
  EXPECT_EQ(half_width(500s, 400s), 100us);
}

TEST(Reference, AStepOfTheWallClockAfterTheAnswerIsCovered) {
  const Duration wall = (kEndOfJune - 100h).time_since_epoch();
  for (const Duration step : {-3s, 3s}) {
    Reference reference;
    read_at(reference, UtcTime{wall});
    const UtcSpan utc = reference
                            .read({0s, 0s, UtcTime{wall}, 64s}, 1, {wall, LocalTime{}},
                                  {wall + 80us + step, LocalTime{80us}}, 100)
                            .value()
                            .utc;
    EXPECT_LE(utc.earliest, UtcTime{wall + 80us});
    EXPECT_GE(utc.latest, UtcTime{wall + 80us});
  }
}

TEST(Reference, IsDoubtedNearALeapSecondThatItWasNotSeenToTake) {
  const auto doubted = [](const LeapList& list, Duration when, bool announces) {
    Reference reference;
    reference.set_leap_list(list);
    read_at(reference, kEndOfJune - 1h, announces);
    const ReferenceReading reading = read_at(reference, kEndOfJune + when);
    const bool doubt = reading.state == ReferenceState::leap_doubt;
    EXPECT_EQ(reading.utc.half_width() > 1s, doubt);
    return doubt;
  };
  const LeapList leap = must(LeapList::parse(kListWithLeap));
  EXPECT_TRUE(doubted(leap, -17h, false));
  EXPECT_TRUE(doubted(leap, 17h, false));
  EXPECT_TRUE(doubted(leap, -1min, true));
  EXPECT_TRUE(doubted(leap, 17h, true));
  EXPECT_FALSE(doubted(leap, 19h, false));
  EXPECT_FALSE(doubted(must(LeapList::parse(kListWithout)), 0s, false));
  EXPECT_FALSE(doubted(LeapList::needless(), 0s, false));
  EXPECT_TRUE(doubted(must(LeapList::parse(kExpiredList)), 0s, false));
  EXPECT_FALSE(doubted(must(LeapList::parse(kExpiredList)), 31 * 24h, false));
  EXPECT_TRUE(doubted(LeapList{}, 0s, false));
}

TEST(Reference, WarnsAMonthBeforeItsListExpires) {
  Reference reference;
  const LeapList list = must(LeapList::parse(kListWithout));
  reference.set_leap_list(list);
  EXPECT_FALSE(read_at(reference, list.expires() - 31 * 24h).leap_list_expires);
  EXPECT_TRUE(read_at(reference, list.expires() - 29 * 24h).leap_list_expires);
}

TEST(LeapList, ReadsFilesAsPeopleSaveThemAndNoBrokenOnes) {
  const auto saved = LeapList::parse("\xef\xbb\xbf#@\t4040000000\r\n\r\n 4023388800\t38\r\n#h 0");
  EXPECT_EQ(must(saved).may_be_smeared(kEndOfJune), kEndOfJune);
  EXPECT_THAT(error_of(LeapList::parse("#@ 4040000000\n3692217600 37\n")), HasSubstr("cut short"));
  EXPECT_THAT(error_of(LeapList::parse("#@ 4040000000\nLeap 2016\n#h")), HasSubstr("line 2"));
  EXPECT_THAT(error_of(LeapList::parse("")), HasSubstr("expiry"));
}

}  // namespace
}  // namespace sc::test
