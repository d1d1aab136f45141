#include "protocol/server/roll_call.h"

#include <gtest/gtest.h>

namespace sc::test {
namespace {

struct RollCalls : testing::Test {
  // Beat n comes at n times 50 ms.
  std::optional<Duration> hear(uint64_t beat, uint64_t answered) {
    call.note(quorum::Roll{epoch, beat, answered}, steers, counted,
              {oscillator, LocalTime{static_cast<int>(beat) * 50ms}});
    const auto since = call.answered_since();
    return since ? std::optional{since->time_since_epoch()} : std::nullopt;
  }

  RollCall call;
  Epoch epoch = 7;
  OscillatorId oscillator = 1;
  bool steers = false;
  bool counted = true;
};

TEST_F(RollCalls, AreDatedByABeatThatFollowedThisServersAnswer) {
  EXPECT_FALSE(hear(1, 0));
  EXPECT_FALSE(hear(2, 1)) << "the first may have been on its way for any time";
  EXPECT_EQ(hear(3, 2), 50ms);
  EXPECT_EQ(hear(4, 3), 100ms);
}

TEST_F(RollCalls, GetNoNewerWhileOneMemberLags) {
  for (const uint64_t beat : {1, 2, 3}) hear(beat, beat - 1);
  for (const uint64_t beat : {4, 5, 6}) EXPECT_EQ(hear(beat, 2), 50ms);
  EXPECT_EQ(hear(7, 6), 100ms);
  EXPECT_EQ(hear(8, 7), 300ms);
}

TEST_F(RollCalls, OfTheSteererNeedNoAnswerOfItsOwn) {
  steers = true;
  hear(1, 0);
  EXPECT_EQ(hear(2, 1), 50ms);
}

TEST_F(RollCalls, HaveNoDateWhereTheSteererDoesNotHearThisServer) {
  counted = false;
  for (const uint64_t beat : {1, 2, 3, 4}) EXPECT_FALSE(hear(beat, beat - 1));
}

TEST_F(RollCalls, BeginAnewWithAnEpochOrAnOscillator) {
  for (const uint64_t beat : {1, 2, 3}) hear(beat, beat - 1);
  ++epoch;
  EXPECT_FALSE(hear(4, 3));
  hear(5, 4);
  EXPECT_TRUE(hear(6, 5));
  ++oscillator;
  EXPECT_FALSE(hear(7, 6));
}

}  // namespace
}  // namespace sc::test
