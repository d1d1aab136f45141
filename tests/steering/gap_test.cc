// An operator's word that comes after frames have resumed.

#include <gtest/gtest.h>

#include "protocol/steering/stored_frame.h"
#include "rounds.h"
#include "world.h"

namespace sc::test {
namespace {

// Nobody steers for a minute, and the steerer that follows can't tell.
World after_a_gap(const Delays& delays, const auto& meanwhile) {
  World world(delays, 0, 1);
  world.run(5s);
  world.steering = false;
  world.run(60s);
  meanwhile(world);
  world.lose_frames_of_unknown_end();
  world.steering = true;
  world.run(3s);
  return world;
}

Delays three_sites() { return one_way(3, {{{0, 1}, 6}, {{0, 2}, 15}, {{1, 2}, 16}}); }

TEST(LateWord, AWordNarrowsEverySiteThoughAnchorsHaveRebootedAndBeenReplaced) {
  World world = after_a_gap(three_sites(), [](World& idle) {
    for (size_t site = 0; site < 3; ++site) idle.reboot(site);
  });
  for (size_t site = 0; site < 3; ++site) world.kill_anchor(site);
  world.run(3s);
  ASSERT_GT(world.half_width(0), 10ms);
  world.vouch();
  world.run(200ms);
  for (size_t site = 0; site < 3; ++site) EXPECT_LT(world.half_width(site), 4500us);
  EXPECT_LE(world.worst_excess(), 0.01);
}

TEST(LateWord, ASecondWordGetsOnlyWhatTheFirstLeft) {
  World world = after_a_gap(one_way(1, {}), [](World&) {});
  const auto gain = [&](Duration early) {
    const Duration before = world.half_width(0);
    world.vouch(early);
    world.run(100ms);
    return std::chrono::duration<double, std::milli>(before - world.half_width(0)).count();
  };
  EXPECT_NEAR(gain(-50s), 0.5 * 9.5, 0.1);
  EXPECT_NEAR(gain(-50s), 0, 0.1);
  EXPECT_NEAR(gain(-55s), 0, 0.1);
  EXPECT_NEAR(gain(-45s), 0.5 * 5, 0.1);
}

// Every counter reads real time. Pins are at T = real time, and none holds.
class GapRounds : public Rounds {
 protected:
  static std::vector<Report> wide(const std::vector<OscillatorId>& oscillators, Duration at) {
    auto round = reports(oscillators, at);
    for (Report& one : round) know(one, around(at, 35ms), kPinned);
    return round;
  }
  // After 100 s in which frames may have been lost.
  Frame resumed(const std::vector<OscillatorId>& oscillators) const {
    const Frame old = next(empty, reports({1, 2}, 0s), around(0s)).value();
    return next({old, kPinned + 101s}, wide(oscillators, 100s), around(100s, 35ms)).value();
  }
  static History vouched(Frame frame) {
    return {.frame = std::move(frame), .steered_until = kPinned};
  }
};

// The spans' edges lie 35 ms out, and the valid times have parted by 50.
TEST_F(GapRounds, TheCreditIsWhatProcessesThatKeptRunningWouldHaveHad) {
  for (const auto& [off, allowed] : std::map<Duration, bool>{
           {14900us, true}, {15100us, false}, {-14900us, true}, {-15100us, false}}) {
    const auto round = reports({11, 12}, 100s + 1ms);
    EXPECT_FALSE(next({resumed({11, 12})}, round, around(100s + 1ms + off)));
    EXPECT_EQ(next(vouched(resumed({11, 12})), round, around(100s + 1ms + off)).has_value(),
              allowed)
        << off.count();
  }
}

// Server 3 slews its lower edge up, and retires. The others' upper edges, less the credit, are
// lower.
TEST_F(GapRounds, AResumedPinBindsFromALegacyToo) {
  const auto between = [](Duration at, Duration earliest, Duration latest) {
    return Span{kPinned + at + earliest, kPinned + at + latest};
  };
  const Span low = between(200s, -60ms, 21ms);
  const Pins pins{{11, low}, {12, low}, {13, between(200s, -21ms, 60ms)}};
  const Frame slewed = next({resumed({11, 12, 13})}, reports({11, 12, 13}, 200s), pins).value();
  auto round = reports({11, 12}, 200'200ms);
  for (Report& one : round) link(one, 13);
  const Frame retired = next({slewed}, round, between(200'200ms, -60ms, 21ms)).value();
  ASSERT_EQ(retired.timelines.front().rows.size(), 2);
  const History word = vouched(frame_in(payload_of(retired)).value());
  EXPECT_TRUE(next(word, reports({11, 12}, 200'201ms), around(200'201ms - 20ms)));
  EXPECT_FALSE(next(word, reports({11, 12}, 200'201ms), around(200'201ms - 22ms)));
}

// The resumed pins are far wider than the old ones allow, and the word takes those out of the
// legacy.
TEST_F(GapRounds, OldPinsStillBindOnceTheyHaveLeftALegacy) {
  Frame frame = next(empty, reports({1, 2}, 0s), around(0s)).value();
  frame = next({frame, kPinned + 101s}, wide({11, 12, 13}, 100s), around(100s, 100ms)).value();
  frame = next({frame}, wide({11, 12, 13}, 102s), around(102s, 100ms)).value();
  auto round = wide({11, 12}, 103s);
  for (Report& one : round) link(one, 13);
  frame = next({frame}, round, around(103s, 100ms)).value();
  std::erase_if(frame.timelines.front().rows, [](const Row& row) { return row.at.oscillator < 3; });
  ASSERT_TRUE(frame.timelines.front().rows.front().since_gap);
  EXPECT_TRUE(next(vouched(frame), wide({11, 12}, 104s), around(104s, 35ms)));
  EXPECT_FALSE(next(vouched(frame), wide({11, 12}, 104s), around(104s + 60ms)));
}

// The wider time may have run at the full rate all through the gap, so the valid times need not
// have parted beyond it. Nor have they beyond a pin that rests on it.
TEST_F(GapRounds, AWordAddsNoCreditToWhatTheWiderTimeProves) {
  const auto permitted = [](Duration at) {
    auto round = reports({11, 12}, at);
    for (Report& one : round) permit(one, 35ms);
    return round;
  };
  const Frame old = next(empty, reports({1, 2}, 0s), around(0s)).value();
  const History word =
      vouched(next({old, kPinned + 101s}, permitted(100s), around(100s, 35ms)).value());
  EXPECT_TRUE(next(word, permitted(100'001ms), around(100'001ms, 35ms)));
  EXPECT_FALSE(next(word, permitted(100'001ms), around(100'001ms, 34ms)));
}

TEST_F(GapRounds, AWordDoesNothingOnceASteererHasDroppedTheGap) {
  Frame frame = resumed({11, 12});
  frame.gap.reset();
  EXPECT_FALSE(next(vouched(frame), reports({11, 12}, 101s), around(101s, 30ms)));
  EXPECT_TRUE(next(vouched(frame), reports({11, 12}, 101s), around(101s, 36ms)));
}

}  // namespace
}  // namespace sc::test
