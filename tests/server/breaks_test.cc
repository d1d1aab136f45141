// What a server keeps when its counter breaks, or when it is told to give up its time.

#include <gtest/gtest.h>

#include "protocol/server/time_note.h"
#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

class AfterABreak : public testing::Test {
 protected:
  static constexpr Era kEra{1, 100, 150, 250ms};
  static constexpr Instant kBefore{7, LocalTime{10s}};
  static constexpr OscillatorId kFirst = 99;
  static constexpr ClusterTime kTime{1000h};

  static Bytes note_with_time() {
    TimeNote note{.hardware = kBefore.oscillator, .oscillator = kFirst, .era = kEra};
    note.times[Scope::cluster] = {kClusterScope, {Estimate{kBefore.ticks, {kTime, kTime}}}};
    return note.written();
  }
  ServerStatus status(LocalTime now) const {
    ServerStatus found;
    keeper.describe(found, now);
    return found;
  }
  void SetUp() override { ASSERT_TRUE(status(kBefore.ticks).span); }
  void TearDown() override { EXPECT_NE(keeper.oscillator(), kFirst); }

  void expect_time_dropped_at(const Instant& after) {
    Mail mail;
    keeper.advance({after}, mail);
    EXPECT_FALSE(status(after.ticks).span);
    EXPECT_EQ(status(after.ticks).era, kEra);
    EXPECT_EQ(status(after.ticks).clock_faults, 1);
    EXPECT_EQ(std::ranges::count(mail.events, Event::Kind::alarm, &Event::kind), 1);
  }

  Timekeeper keeper{{"one", "a"}, note_with_time(), 1, {kBefore}};
};

TEST_F(AfterABreak, ASuspendedServerHasNoTime) { expect_time_dropped_at({8, kBefore.ticks + 1ms}); }

TEST_F(AfterABreak, NorHasOneWhoseClocksWentBack) {
  expect_time_dropped_at({kBefore.oscillator, kBefore.ticks - 1ms});
}

TEST_F(AfterABreak, AWitnessClockCarriesTheSpanAcross) {
  const Instant after{8, LocalTime{3s}};
  keeper.on_parting({kBefore, after, 10ms, 20ms});
  const Span span = status(after.ticks).span.value();
  EXPECT_LE(span.earliest, kTime + 10ms);
  EXPECT_GE(span.latest, kTime + 20ms);
  EXPECT_LT(span.half_width(), 6ms);
  EXPECT_EQ(status(after.ticks).clock_faults, 1);
}

TEST_F(AfterABreak, ADisownedTimeTakesItsEraAlongAndIsNoFault) {
  keeper.disown();
  EXPECT_FALSE(status(kBefore.ticks).span);
  EXPECT_EQ(status(kBefore.ticks).era.id, 0);
  EXPECT_EQ(status(kBefore.ticks).clock_faults, 0);
}

}  // namespace
}  // namespace sc
