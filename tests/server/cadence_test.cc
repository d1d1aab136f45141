#include "protocol/server/cadence.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr ServerId kBefore = 7;

class Cadences : public testing::Test {
 public:
  // Frames are committed on time, with pins of this half-width.
  void steer(Duration length, Duration half_width = 5us) {
    frame.timelines = {{.rows = {{.pin = Span{}.padded(half_width)}}}};
    for (const LocalTime end = now + length; now < end; now += cadence.frame_period()) {
      cadence.advance(settings, now, now);
      const Duration hold = std::min(cadence.hold_after(frame), hold_for(frame.era, settings));
      EXPECT_GT(hold, frame.hold - cadence.frame_period());
      frame.hold = hold;
      cadence.on_commit(frame);
    }
  }

  Settings settings;
  LocalTime now;
  Frame frame{.era = settings.era(1)};
  Cadence cadence{{}, now};
};

TEST_F(Cadences, ANarrowScopeIsBriskOnceItsDelaysAreKnown) {
  steer(1s);
  EXPECT_EQ(cadence.frame_period(), 25ms);
  EXPECT_FALSE(cadence.patience());
  steer(2s);
  EXPECT_EQ(cadence.patience(), 50ms);
  EXPECT_EQ(frame.hold, 100ms);
}

TEST_F(Cadences, AWideOrStalledScopeGoesByTheSettings) {
  steer(3s);
  steer(1ms, 200us);
  EXPECT_FALSE(cadence.patience());
  EXPECT_EQ(cadence.frame_period(), 50ms);
  steer(1s);
  now += settings.takeover_after;
  cadence.advance(settings, now, now);
  EXPECT_FALSE(cadence.patience());
}

TEST_F(Cadences, SoDoesOneWhoseFramesWereMadeRare) {
  settings.frame_period = 200ms;
  steer(3s);
  EXPECT_FALSE(cadence.patience());
  EXPECT_EQ(cadence.frame_period(), 200ms);
}

TEST_F(Cadences, ALateTimerOrAnswerIsRememberedForHalfAMinute) {
  steer(3s);
  cadence.advance(settings, now - 20ms, now);
  EXPECT_EQ(cadence.patience(), 90ms);
  cadence.on_delay(5s);
  EXPECT_EQ(cadence.patience(), 90ms);
  cadence.on_delay(200ms);
  steer(30s);
  EXPECT_EQ(cadence.patience(), settings.takeover_after);
  steer(30s);
  EXPECT_EQ(cadence.patience(), 50ms);
}

TEST_F(Cadences, ASuccessorInheritsThePatienceAndLearnsIfThatWasTooShort) {
  cadence = {{kBefore, now - 70ms, 60ms}, now};
  steer(1ms);
  cadence.on_joined(kBefore + 1, now);
  EXPECT_EQ(cadence.patience(), 60ms);
  cadence.on_joined(kBefore, now);
  EXPECT_EQ(cadence.patience(), 240ms);
}

}  // namespace
}  // namespace sc
