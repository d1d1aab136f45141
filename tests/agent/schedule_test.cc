#include "protocol/agent/schedule.h"

#include <gtest/gtest.h>

#include "protocol/recovery/watch.h"

namespace sc {
namespace {

constexpr Duration kMark = 100us;
constexpr std::array kPhases{Phase::cold,   Phase::vetting,   Phase::waiting, Phase::warming,
                             Phase::steady, Phase::probation, Phase::silent,  Phase::lost};

class Scheduling : public testing::Test {
 protected:
  // Plays a round that ends at once, and returns the gap to the next.
  Duration gap_after(const Round& round, double draw = 0.5) {
    schedule.begin(now, draw);
    schedule.end(round, conditions, now);
    const LocalTime began = std::exchange(now, schedule.next(/*open=*/false));
    return now - began;
  }
  Duration steady(Duration hop = kMark, double draw = 0.5) {
    return gap_after({Phase::steady, 2, false, hop}, draw);
  }
  void settle(Duration poll, Duration pace = {}) {
    conditions.poll = poll;
    conditions.pace = pace;
    conditions.drift = conditions.period() / kTimePerDrift;
    for (int n = 0; n < 40; ++n) steady();
  }

  LocalTime now{1h};
  Schedule schedule{now};
  Conditions conditions{.poll = 200ms, .mark = kMark, .round_trip = 100us, .timeout = 5ms};
};

TEST_F(Scheduling, NoPhasePollOrPaceKeepsAHostSilentForLonger) {
  for (const auto& [poll, pace] : {std::pair{60'000ms, 0s}, {200ms, 60s}}) {
    for (const Phase phase : kPhases) {
      settle(poll, pace);
      for (int n = 0; n < 40; ++n)
        ASSERT_LE(gap_after({phase, 16, true, kMark}, n % 2 * 0.999), kLongestSilence);
    }
  }
  schedule.begin(now, 0);
  EXPECT_EQ(schedule.next(/*open=*/true), now + kLongestSilence);
}

TEST_F(Scheduling, ALostRoundIsSoonMadeUpForAtAnyPeriod) {
  for (const Phase phase : {Phase::silent, Phase::lost}) {
    for (const Duration pace : {0s, 2s}) {
      settle(60s, pace);
      EXPECT_LE(gap_after({phase, 16, true}, 0), kLongestFirstRetry);
    }
  }
}

TEST_F(Scheduling, PacedHostsSpreadAroundThePeriodAndNeverComeLateForANarrowHop) {
  settle(200ms, 1s);
  EXPECT_NEAR(steady(kMark, 0) / 1ms, 900, 1);
  EXPECT_NEAR(steady(kMark, 0.999) / 1ms, 1100, 1);
  EXPECT_EQ(steady(kMark / 2), 1s);
}

TEST_F(Scheduling, AHostComesEarlyByWhatItsHopIsOverTheMark) {
  settle(200ms, 1s);
  EXPECT_NEAR(steady(kMark + kReadMargin + conditions.drift / 2) / 1ms, 500, 1);
  EXPECT_EQ(steady(10ms), 125ms);
}

TEST_F(Scheduling, QueuesLeaveNoRoomToComeEarly) {
  settle(200ms, 1s);
  conditions.round_trip = 80ms;
  EXPECT_EQ(steady(10ms), 1s);
}

TEST_F(Scheduling, HostsThatMetOneQueueSpreadOverAWholePeriod) {
  settle(200ms, 1s);
  conditions.round_trip = 80ms;
  EXPECT_NEAR(steady(10ms, 0) / 1ms, 1500, 1);
  EXPECT_NEAR(steady(10ms, 0.999) / 1ms, 500, 1);
}

TEST_F(Scheduling, HostsThatMetOneQueueDoSoAtTheirFirstPaceToo) {
  conditions.pace = 2s;
  conditions.round_trip = 80ms;
  EXPECT_NEAR(gap_after({Phase::warming, 2, false, 40ms}, 0.1) / 1ms, 2333, 1);
}

TEST_F(Scheduling, APacedHostThatHoldsASpanBackReturnsSoonUnlessItsHopWasLong) {
  settle(200ms, 2s);
  EXPECT_EQ(gap_after({Phase::warming, 2, false, kMark}), 250ms);
  EXPECT_GT(gap_after({Phase::warming, 4, false, 10ms}), 1s);
}

TEST_F(Scheduling, APacedHostTakesNoMoreThanALongerPaceCanMakeUpFor) {
  for (const Phase phase : kPhases) {
    if (phase == Phase::vetting) continue;
    for (const auto& [pace, allowed] : {std::pair{1s, 5}, {2s, 3}}) {
      settle(200ms, pace);
      const LocalTime start = now;
      for (int n = 0; n < 200; ++n) gap_after({phase, 2, false, 10ms});
      EXPECT_LT(400.0 * pace / (now - start), allowed * 1.06) << static_cast<int>(phase);
    }
  }
}

TEST_F(Scheduling, APacedHostMendsARunOfLatePacketsWithWhatItHasSaved) {
  settle(200ms, 1s);
  for (int n = 0; n < 6; ++n) EXPECT_EQ(steady(10ms), 125ms);
}

TEST_F(Scheduling, APacedHostInDebtStillGetsRetriesAtGapsThatDouble) {
  settle(200ms, 2s);
  // As when it probes a dead server in each round.
  for (int n = 0; n < 40; ++n) gap_after({Phase::steady, 4, false, kMark});
  for (const Duration gap : {250ms, 500ms, 1000ms, 1800ms})
    EXPECT_EQ(gap_after({Phase::steady, 4, false, 10ms}), gap);
}

TEST_F(Scheduling, APacedHostThatMovesTheMarkRetriesForAsLongAsItIsWide) {
  conditions.moves_mark = true;
  settle(200ms, 2s);
  for (int n = 0; n < 40; ++n) ASSERT_EQ(steady(10ms), 250ms);
  EXPECT_EQ(steady(), 2s);
}

TEST_F(Scheduling, APacedHostRetriesThoughItHasNeverHadAGoodHop) {
  conditions.pace = 2s;
  conditions.drift = conditions.period() / kTimePerDrift;
  gap_after({Phase::warming, 2, false, 30ms});
  EXPECT_EQ(steady(1ms), 250ms);
}

TEST_F(Scheduling, HostsSpreadOverAllThatTheirPeriodGrowsBy) {
  for (const double draw : {0.0, 0.25, 0.5, 0.75}) {
    settle(200ms);
    conditions.pace = 2s;
    const double spread = 0.9 + 0.2 * draw;
    EXPECT_NEAR(steady(kMark, draw) / 1ms, (200 + 1800 * draw) * spread, 1);
    EXPECT_EQ(steady(), 2s);
  }
}

TEST_F(Scheduling, AFirstRetryMeetsTheWatchWhileThePeriodGrows) {
  for (const double draw : {0.0, 0.999}) {
    settle(200ms);
    conditions.pace = kSlowestPace;
    const Duration first = steady(kMark, draw);
    EXPECT_LT(first + gap_after({Phase::silent, 4, true}, draw), kHostsReturnIn);
  }
}

TEST_F(Scheduling, RequestsInVainAreLittleMoreThanTheUsualShare) {
  for (const Phase phase : {Phase::steady, Phase::waiting, Phase::silent}) {
    settle(200ms);
    const LocalTime start = now;
    for (int n = 0; n < 100; ++n) gap_after({phase, 5, true, kMark});
    EXPECT_NEAR(500.0 * 1s / (now - start), 11.5, 0.2);
  }
}

TEST_F(Scheduling, OneLostPacketDelaysNoRound) {
  settle(200ms);
  EXPECT_LT(gap_after({Phase::steady, 3, true, kMark}), 210ms);
}

TEST_F(Scheduling, AColdHostBacksOffUntilSomebodyReplies) {
  EXPECT_LT(gap_after({Phase::cold, 1}), 25ms);
  for (int n = 0; n < 10; ++n) gap_after({Phase::cold, 1});
  EXPECT_GT(gap_after({Phase::cold, 1}), 1s);
  gap_after({Phase::waiting, 1});
  EXPECT_LT(gap_after({Phase::cold, 2}), 25ms);
}

TEST_F(Scheduling, TheWaitThatAHostReportsIncludesItsLostRounds) {
  settle(200ms, 1s);
  const Duration answered = steady();
  const Duration lost = gap_after({Phase::silent, 2, true});
  schedule.begin(now, 0);
  EXPECT_EQ(schedule.waited(), answered + lost);
}

TEST_F(Scheduling, ClocksThatKeepJumpingBringOneRoundAPeriodForward) {
  settle(200ms);
  now = schedule.began() + 10ms;
  schedule.on_jump(now, 200ms);
  EXPECT_EQ(schedule.next(/*open=*/false), now);
  steady();
  schedule.on_jump(schedule.began() + 10ms, 200ms);
  EXPECT_EQ(schedule.next(/*open=*/false), schedule.began() + 200ms);
}

}  // namespace
}  // namespace sc
