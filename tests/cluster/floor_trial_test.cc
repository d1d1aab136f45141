// When a floor that a round trip has beaten is used again.

#include "protocol/cluster/floor_trial.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "common/time/span.h"

namespace sc {
namespace {

class Trial : public testing::Test {
 protected:
  static constexpr Duration kFloor = 10ms;

  // The node's counter loses `lost` while the reply is on its way.
  void exchange(Duration out, Duration back, Duration lost = 0ns) {
    const LocalTime sent = now - behind;
    const LocalTime there = now + out;
    behind += lost;
    const LocalTime heard = there + back - behind;
    const Duration short_by = 2 * kFloor - (heard - sent);
    trial.add(server, {7, {sent, there}, {there, heard}}, kFloor,
              short_by > kReadMargin ? short_by : 0ns, Rates{100, 150});
    now += 200ms;
  }
  void exchanges(int count, Duration out, Duration back) {
    while (count-- > 0) exchange(out, back);
  }
  // With one of three servers, and up to 4 ms later each way.
  void jittery(Duration out, Duration back, Duration lost = 0ns) {
    server = server % 3 + 1;
    out += scaled(4ms, random.fraction());
    exchange(out, back + scaled(4ms, random.fraction()), lost);
  }

  Random random{1};
  FloorTrial trial;
  ServerId server = 1;
  LocalTime now{1s};
  Duration behind{};
};

TEST_F(Trial, EachFreezeInAnExchangeCostsTheFloorForThreeMore) {
  for (int freeze = 0; freeze < 20; ++freeze) {
    exchanges(5, 11ms, 11ms);
    exchange(11ms, 11ms, 5ms);
    exchanges(2, 11ms, 11ms);
    EXPECT_TRUE(trial.disproved());
    exchange(11ms, 11ms);
    EXPECT_FALSE(trial.disproved());
  }
}

TEST_F(Trial, SoDoesASlowSpell) {
  exchanges(5, 11ms, 11ms);
  for (int n = 0; n < 50; ++n) exchange(11ms, 11ms, 5ms);
  exchanges(3, 11ms, 11ms);
  EXPECT_FALSE(trial.disproved());
}

TEST_F(Trial, OneQuickPacketDisprovesItForGood) {
  for (const auto& [out, back] : {std::pair{6ms, 11ms}, {11ms, 6ms}}) {
    trial = {};
    exchanges(20, 11ms, 11ms);
    exchange(out, back);
    exchanges(10'000, 11ms, 11ms);
    exchange(11ms, 11ms, 5ms);
    exchanges(5, 11ms, 11ms);
    trial.excuse();
    EXPECT_TRUE(trial.disproved());
  }
}

TEST_F(Trial, AQuickerRouteBackIsNoMarkWithoutASlowerOneOut) {
  exchanges(20, 12ms, 12ms);
  exchange(11ms, 8ms);
  exchanges(20, 12ms, 8ms);
  EXPECT_TRUE(trial.disproved());
}

TEST_F(Trial, ARouteThatGoesOnBeatingItDisprovesItWhateverTheOtherDoes) {
  for (const Duration out : {11ms, 16ms}) {
    trial = {};
    exchanges(20, 11ms, 11ms);
    exchanges(2, out, 1ms);
    EXPECT_FALSE(trial.verdict_near());
    exchanges(20, 30ms, 1ms);
    EXPECT_TRUE(trial.disproved());
  }
}

TEST_F(Trial, SoDoesOneThatEveryThirdReplyTakes) {
  exchanges(20, 11ms, 11ms);
  for (int n = 0; n < 4; ++n) {
    exchange(11ms, 1ms);
    exchanges(2, 11ms, 11ms);
  }
  exchanges(20, 30ms, 1ms);
  EXPECT_TRUE(trial.disproved());
}

TEST_F(Trial, NoVerdictIsAwaitedWithoutAnExchangeFromBeforeTheBeat) {
  exchange(11ms, 11ms, 5ms);
  EXPECT_TRUE(trial.disproved());
  EXPECT_FALSE(trial.verdict_near());
  exchanges(20, 11ms, 11ms);
  EXPECT_TRUE(trial.disproved()) << "waiting would have gained nothing";
}

TEST_F(Trial, JitterDoesNotPassForTheMark) {
  int restored = 0;
  for (int run = 0; run < 20'000; ++run) {
    trial = {};
    for (int n = 0; n < 30; ++n) jittery(11ms, 11ms);
    while (!trial.disproved()) jittery(11ms, 7ms);
    while (trial.verdict_near()) jittery(11ms, 7ms);
    restored += trial.disproved() ? 0 : 1;
  }
  EXPECT_EQ(restored, 0);
}

TEST_F(Trial, NorDoesJitterOnTheWayOutAlone) {
  int restored = 0;
  for (int run = 0; run < 1000; ++run) {
    trial = {};
    exchanges(10, 11ms, 11ms);
    const auto next = [&] { exchange(11ms + scaled(8ms, random.fraction()), 8500us); };
    while (!trial.disproved()) next();
    while (trial.verdict_near()) next();
    restored += trial.disproved() ? 0 : 1;
  }
  EXPECT_EQ(restored, 0);
}

TEST_F(Trial, NorDoesItHideThatOfAFreeze) {
  for (int run = 0; run < 1000; ++run) {
    trial = {};
    for (int n = 0; n < 30; ++n) jittery(11ms, 11ms);
    jittery(11ms, 11ms, 8ms);
    while (trial.verdict_near()) jittery(11ms, 11ms);
    ASSERT_FALSE(trial.disproved());
  }
}

TEST_F(Trial, OneFreezeExplainsAllExchangesThatWereUnderWay) {
  exchanges(20, 11ms, 11ms);
  for (int n = 0; n < 10; ++n) {
    behind = 0ms;
    exchange(11ms, 11ms, 5ms);
    now -= 199ms;
  }
  now += 200ms;
  exchanges(3, 11ms, 11ms);
  EXPECT_FALSE(trial.disproved());
}

TEST_F(Trial, AnyServerThatWasHeardBeforeCanShowTheMark) {
  exchanges(5, 11ms, 11ms);
  server = 2;
  exchange(11ms, 11ms, 5ms);
  exchanges(10, 11ms, 11ms);
  server = 1;
  exchanges(4, 11ms, 11ms);
  EXPECT_FALSE(trial.disproved());
}

TEST_F(Trial, OneThatIsFirstHeardOnTrialCannot) {
  exchanges(5, 11ms, 11ms);
  exchange(11ms, 8ms);
  server = 2;
  exchange(11ms, 13ms);
  exchanges(25, 13ms, 11ms);
  EXPECT_TRUE(trial.disproved());
}

TEST_F(Trial, OneThatNoServerCanJudgeIsLost) {
  exchange(6ms, 11ms);
  exchanges(32, 11ms, 11ms);
  trial.excuse();
  EXPECT_TRUE(trial.disproved());
}

TEST_F(Trial, AFreezeJustAfterAnotherFaultIsJudgedToo) {
  exchanges(5, 11ms, 11ms);
  behind -= 10ms;
  exchange(11ms, 11ms);
  trial.excuse();
  exchange(11ms, 11ms, 5ms);
  exchanges(3, 11ms, 11ms);
  EXPECT_FALSE(trial.disproved());
}

TEST_F(Trial, AFaultOfTheClocksExcusesABeatThatIsStillOnTrial) {
  exchange(11ms, 11ms, 5ms);
  trial.excuse();
  EXPECT_FALSE(trial.disproved());
}

}  // namespace
}  // namespace sc
