#include "server/gauge.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "base/random.h"
#include "wire/codec.h"

namespace sc {
namespace {

// A server polls three peers every 50 ms. Messages take 50 us each way, and some jitter.
class Gauged : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 50ms;
  static constexpr Duration kDelay = 50us;

  struct Counter {
    double ppm = 0;
    double error_ns = 0;
    bool answers = true;
  };

  void run(Duration length) {
    for (auto rounds = length / kPeriod; rounds > 0; --rounds) {
      real += kPeriod;
      own.error_ns += own.ppm * 1e-6 * kPeriod.count();
      for (size_t n = 0; n < peers.size(); ++n) {
        peers.at(n).error_ns += peers.at(n).ppm * 1e-6 * kPeriod.count();
        if (peers.at(n).answers) overflowed |= !exchange(n);
      }
    }
  }

  std::optional<Slip> exchange(size_t n) {
    const Duration there = flight();
    const Duration back = there + flight();
    const LocalTime turned = read(peers.at(n), there);
    const Link link{n + 1, 1, {read(own, 0ns), turned}, {turned, read(own, back)}};
    return gauge.add(link, kPeriod, Rates{100, 150});
  }

  Unseen unseen() const { return gauge.completed({}, read(own, 0ns), Rates{100, 150}); }
  Duration flight() { return kDelay + Duration{random.below(jitter.count() + 1)}; }
  LocalTime read(const Counter& counter, Duration after) const {
    return LocalTime{real + after + Duration{std::llround(counter.error_ns)}};
  }

  Duration real = 1h;
  Duration jitter = 10us;
  Counter own;
  std::array<Counter, 3> peers;
  Random random{1};
  Gauge gauge;
  bool overflowed = false;
};

TEST_F(Gauged, ACounterBetweenItsPeersNeverSlips) {
  peers = {{{-100}, {100}, {-100}}};
  jitter = 200us;
  run(1h);
  EXPECT_EQ(gauge.slip(), Slip{});
}

TEST_F(Gauged, ChargesWhatItGainsOnTheFastestPeer) {
  peers = {{{100}, {-100}, {0}}};
  run(1s);
  own.ppm = 280;  // too near the first to be proved wrong
  run(100s);
  EXPECT_NEAR(gauge.slip().gained_us, 18'000, 20);
  EXPECT_EQ(gauge.slip().lost_us, 0);
  EXPECT_LE(unseen().uncharged.ahead, 30us);
}

TEST_F(Gauged, ChargesWhatItLosesOnTheSlowestPeer) {
  run(1s);
  own.ppm = -150;
  run(10s);
  EXPECT_NEAR(gauge.slip().lost_us, 1'500, 20);
  EXPECT_EQ(gauge.slip().gained_us, 0);
}

TEST_F(Gauged, TwoPeersShowAJumpWithinTheRoundTrip) {
  jitter = 0ns;
  run(1s);
  peers[2].answers = false;
  own.error_ns += 80'000;
  run(kPeriod);
  EXPECT_GE(gauge.slip().gained(), 80us - 10us - 1us) << "less what sound counters part by";
}

TEST_F(Gauged, APeersJumpIsItsOwn) {
  jitter = 0ns;
  run(1s);
  peers[0].error_ns += 80'000;
  run(kPeriod);
  EXPECT_GE(gauge.leap(1).behind, 80us - 10us - 1us);
  run(1s);
  EXPECT_EQ(gauge.slip(), Slip{});
}

TEST_F(Gauged, NothingOldFallsDueWhenTheFastPeerLeaves) {
  peers = {{{100}, {-100}, {-100}}};
  run(1h);
  peers[0].answers = false;
  run(1s);
  EXPECT_LE(gauge.slip().gained(), 100us + 2 * kDelay + 2 * jitter)
      << "a second's, and a round trip";
}

TEST_F(Gauged, APeerThatReturnsDoesNotReopenWhatWasWaived) {
  run(1s);
  own.ppm = 200;
  for (Counter& peer : peers) peer.answers = false;
  run(1h);
  gauge.waive(read(own, 0ns), kPeriod);
  peers[1].answers = true;
  run(1s);
  EXPECT_LE(gauge.slip().gained(), 200us);
}

TEST_F(Gauged, ChargesAGapOnceAnOldPeerAnswers) {
  run(1s);
  own.ppm = 200;
  for (Counter& peer : peers) peer.answers = false;
  run(10s);
  EXPECT_GE(unseen().total(), 2ms);
  peers[1].answers = true;
  run(kPeriod);
  EXPECT_NEAR(gauge.slip().gained_us, 2'010, 20);
  EXPECT_LE(unseen().total(), 50us);
}

TEST_F(Gauged, SaysWhenTheTotalNoLongerFits) {
  run(1s);
  own.ppm = 100'000;
  run(11h);
  EXPECT_FALSE(overflowed);
  run(1h);
  EXPECT_TRUE(overflowed);
}

TEST_F(Gauged, PeersWhoseOscillatorsKeepChangingDoNotFillTheNote) {
  run(1s);
  // Two peers' clocks part at every reading, so each reply names a new oscillator.
  for (OscillatorId fresh = 100; fresh < 2'500; ++fresh) {
    real += kPeriod / 2;
    const LocalTime now = read(own, 0ns);
    gauge.add({fresh, 1, {now, now + kDelay}, {now + kDelay, now + 2 * kDelay}}, kPeriod,
              Rates{100, 150});
  }
  EXPECT_LT(encode(gauge).size(), 4'096);
}

TEST_F(Gauged, TheLastReplyOfADeadPeerDoesNotWidenALoneServerForGood) {
  peers[1].answers = peers[2].answers = false;
  run(1s);
  real += kPeriod;
  const LocalTime now = read(own, 0ns);
  gauge.add({1, 1, {now, now + kDelay}, {now + kDelay, now + 40ms}}, kPeriod, Rates{100, 150});
  real += 1h;
  gauge.waive(read(own, 0ns), kPeriod);
  EXPECT_LE(unseen().total(), 100us);
}

}  // namespace
}  // namespace sc
