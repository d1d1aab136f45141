#include "protocol/responder/pacer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace sc::test {
namespace {

constexpr Duration kUsual = 200ms;
constexpr Duration kStep = 100ms;
constexpr Duration kEmptyPath = 50us;

// An idle thread, whose hosts obey its pace at once.
class Congestion : public testing::Test {
 public:
  static constexpr int kHosts = 6000;

  Congestion() { pass(2s, kEmptyPath); }

  Duration period() const { return std::max(pacer.pace(), kUsual); }
  // Returns the slowest pace that was asked for.
  Duration pass(Duration time, Duration round_trip) {
    Duration slowest{};
    for (; time > 0ns; time -= kStep) {
      for (int64_t left = kHosts * kStep / period(); left > 0; --left)
        pacer.on_report(0ns, round_trip);
      pacer.on_load(0.1, kStep, kUsual);
      slowest = std::max(slowest, pacer.pace());
    }
    return slowest;
  }

  Pacer pacer;
};

TEST_F(Congestion, ADoubledRoundTripIsBorne) { EXPECT_EQ(pass(10s, 2 * kEmptyPath), 0s); }

TEST_F(Congestion, AQueueThatCostsLessThanDriftIsBorne) {
  EXPECT_EQ(pass(10s, kEmptyPath + 60us), 0s);
}

TEST_F(Congestion, DelaysThatSpareTheQuickerExchangesSlowNobody) {
  for (int step = 0; step < 50; ++step) {
    for (int n = 0; n < 3000; ++n) pacer.on_report(0ns, n % 2 == 0 ? kEmptyPath : 20ms);
    pacer.on_load(0.1, kStep, kUsual);
    EXPECT_EQ(pacer.pace(), 0s);
  }
}

TEST_F(Congestion, AShortQueueThatStandsSlowsHosts) {
  EXPECT_GE(pass(1100ms, kEmptyPath + 300us), 2 * kUsual);
}

TEST_F(Congestion, ALongQueueSlowsHostsAtOnce) {
  EXPECT_GT(pass(kStep, kEmptyPath + 1ms), 2 * kUsual);
}

TEST_F(Congestion, OneBurstIsForgottenWithinThreeSeconds) {
  EXPECT_GT(pass(800ms, kEmptyPath + 300us), 0s);
  pass(3s, kEmptyPath);
  EXPECT_EQ(pacer.pace(), 0s);
}

TEST_F(Congestion, HostsSpeedUpGraduallyOnceTheQueueIsGone) {
  const Duration slowest = pass(500ms, kEmptyPath + 2ms);
  pass(slowest, kEmptyPath);
  EXPECT_GT(period(), slowest / 2);
  pass(10s, kEmptyPath);
  EXPECT_EQ(pacer.pace(), 0s);
}

TEST_F(Congestion, TheAimIsTheMeanOfTheReportsAndLapsesWithoutThem) {
  for (const Duration aim : {100us, 0us, 300us}) pacer.on_report(aim, 0ns);
  pacer.on_load(0.1, kStep, kUsual);
  EXPECT_EQ(pacer.aim(), 200us);
  pass(1s, kEmptyPath);
  EXPECT_EQ(pacer.aim(), 0ns);
}

TEST_F(Congestion, ADelayThatSlowingDoesNotShortenIsThePathsOwn) {
  EXPECT_GT(pass(10s, kEmptyPath + 1ms), 0s);
  EXPECT_EQ(pass(10s, kEmptyPath + 1ms), 0s);
}

TEST_F(Congestion, HostsTooFewToFillAQueueAreNotSlowedForLong) {
  EXPECT_GT(pass(kStep, kEmptyPath + 6ms), 0s);
  for (Duration time{}; time < 3s; time += kStep) {
    for (int n = 0; n < 4; ++n) pacer.on_report(0ns, kEmptyPath + 6ms);
    pacer.on_load(0.01, kStep, kUsual);
  }
  EXPECT_EQ(pacer.pace(), 0s);
}

// What an earlier pacer did, and this one doesn't. No promise rests on these. Each is expected
// to fail, and loses its wrapper once it passes.
using CongestionShortfall = Congestion;

TEST_F(CongestionShortfall, BurstsSlowNobody) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pass(800ms, kEmptyPath + 300us), 0s), "pass(");
}

TEST_F(CongestionShortfall, ALongQueueSlowsHostsToTwoSeconds) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pass(kStep, kEmptyPath + 1ms), 2s), "pass(");
}

TEST_F(CongestionShortfall, HostsReturnToAShareOfTheRateThatFilledTheQueue) {
  pass(kStep, kEmptyPath + 1ms);
  pass(20s, kEmptyPath);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(period(), kUsual * 3 / 2), "period()");
  EXPECT_LT(period(), kUsual * 2);
  pass(300s, kEmptyPath);
  EXPECT_EQ(pacer.pace(), 0s);
}

TEST(Pacing, OnALongPathIgnoresASmallRiseAndSlowsGentlyBeyondIt) {
  Pacer pacer;
  const auto pace_after = [&](int periods, Duration round_trip) {
    for (int period = 0; period < periods; ++period) {
      for (int n = 0; n < 1000; ++n) pacer.on_report(0ns, round_trip);
      pacer.on_load(0.3, kStep, kUsual);
    }
    return pacer.pace();
  };
  EXPECT_EQ(pace_after(20, 1500us), 0ns);
  EXPECT_EQ(pace_after(50, 1800us), 0ns);
  const Duration slowed = pace_after(1, 3ms);
  EXPECT_GT(slowed, kUsual);
  EXPECT_LT(slowed, 3 * kUsual);
}

}  // namespace
}  // namespace sc::test
