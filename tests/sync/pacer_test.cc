#include "sync/pacer.h"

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
        pacer.on_round_trip(round_trip);
      pacer.on_load(0.1, kStep, kUsual);
      slowest = std::max(slowest, pacer.pace());
    }
    return slowest;
  }

  Pacer pacer;
};

TEST_F(Congestion, AQueueThatCostsLessThanDriftIsBorne) {
  EXPECT_EQ(pass(10s, kEmptyPath + 60us), 0s);
}

TEST_F(Congestion, BurstsSlowNobody) {
  for (int burst = 0; burst < 5; ++burst) {
    EXPECT_EQ(pass(800ms, kEmptyPath + 300us), 0s);
    EXPECT_EQ(pass(200ms, kEmptyPath), 0s);
  }
}

TEST_F(Congestion, AShortQueueThatStandsSlowsHosts) {
  EXPECT_GE(pass(1100ms, kEmptyPath + 300us), 2 * kUsual);
}

TEST_F(Congestion, ALongQueueSlowsHostsAtOnce) { EXPECT_EQ(pass(kStep, kEmptyPath + 1ms), 2s); }

TEST_F(Congestion, HostsReturnToAShareOfTheRateThatFilledTheQueue) {
  pass(kStep, kEmptyPath + 1ms);
  pass(20s, kEmptyPath);
  EXPECT_GT(period(), kUsual * 3 / 2);
  EXPECT_LT(period(), kUsual * 2);
  pass(300s, kEmptyPath);
  EXPECT_EQ(pacer.pace(), 0s);
}

TEST_F(Congestion, ADelayThatSlowingDoesNotShortenIsThePathsOwn) {
  EXPECT_GT(pass(10s, kEmptyPath + 1ms), 0s);
  EXPECT_EQ(pass(10s, kEmptyPath + 1ms), 0s);
}

}  // namespace
}  // namespace sc::test
