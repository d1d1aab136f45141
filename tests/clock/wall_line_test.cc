// The search and the proof, on a page of the kernel's layout that the test fills in.

#include "platform/clock/wall_line.h"

#include <gtest/gtest.h>

#include <array>
#include <cstring>

#include "common/base/random.h"

namespace sc {
namespace {

class FakePage : public testing::Test {
 protected:
  static constexpr size_t kWall = 128;
  static constexpr size_t kCounter = kWall + 248;
  static constexpr uint32_t kShift = 24;

  FakePage() { publish(10); }

  template <class T>
  void put(size_t offset, T value) {
    std::memcpy(&bytes.at(offset), &value, sizeof value);
  }
  void put_record(size_t at, uint32_t count, uint32_t mult, size_t clock, Duration start) {
    put(at, count);
    put(at + rate_at, mult);
    put(at + rate_at + 4, kShift);
    put<uint64_t>(at + rate_at + 8 + 16 * clock, start / 1s);
    put<uint64_t>(at + rate_at + 16 + 16 * clock, (start % 1s).count() << kShift);
  }
  // The wall clock runs a tenth fast, and the clocks are read 1 ms after the line begins.
  void publish(uint32_t count) {
    put_record(kWall, count, 11'000'000, CLOCK_REALTIME, readings.coarse_wall);
    put_record(kCounter, count, 10'000'000, CLOCK_MONOTONIC_RAW, readings.before - 1ms + 20ns);
  }
  std::optional<WallLine> look() {
    return page.during([this] { return readings; });
  }

  size_t rate_at = 32;
  alignas(8) std::array<char, LinePage::kSize> bytes{};
  LinePage page{bytes.data()};
  ClockReadings readings{.before = 50s + 5ms,
                         .wall = 1'800'000'000s + 1100us,
                         .after = 50s + 5ms + 40ns,
                         .coarse_wall = 1'800'000'000s};
};

TEST_F(FakePage, ALineCountsOnlyWhileItGivesWhatTheClocksGive) {
  ASSERT_TRUE(look());
  EXPECT_DOUBLE_EQ(look().value().counter_per_wall, 10.0 / 11);
  const ClockReadings right = readings;
  for (const auto& [reading, error] : {std::pair{&ClockReadings::wall, 100ns},
                                       {&ClockReadings::wall, -100ns},
                                       {&ClockReadings::coarse_wall, 1ns},
                                       {&ClockReadings::after, 1us}}) {
    readings.*reading += error;
    EXPECT_FALSE(look());
    readings = right;
    EXPECT_TRUE(look());
  }
}

// A record with the rate at 24 is also one that begins 8 bytes earlier, with the rate at 32.
TEST_F(FakePage, TheCountIsFoundInTheOlderLayoutToo) {
  bytes = {};
  rate_at = 24;
  publish(14);
  EXPECT_EQ(look().value_or(WallLine{}).count, 14);
}

TEST_F(FakePage, ALineThatIsReplacedDuringTheReadingsDoesNotCount) {
  ASSERT_TRUE(look());
  uint32_t count = 10;
  EXPECT_FALSE(page.during([&] {
    publish(count += 2);
    return readings;
  }));
}

TEST_F(FakePage, ACountThatRestsOnAnOddValueIsNeverBelievedAgain) {
  ASSERT_TRUE(look());
  publish(11);
  EXPECT_FALSE(look());
  publish(12);
  EXPECT_FALSE(look());
}

// On such a clock source each reading is a slow system call.
TEST_F(FakePage, ALineThatTheKernelHasAbandonedSoonCostsNoMoreReadings) {
  ASSERT_TRUE(look());
  for (Duration* reading :
       {&readings.before, &readings.wall, &readings.after, &readings.coarse_wall})
    *reading += 2s;
  EXPECT_FALSE(look());
  int calls = 0;
  EXPECT_FALSE(page.during([&] {
    ++calls;
    return readings;
  }));
  EXPECT_EQ(calls, 1);
}

TEST_F(FakePage, NoiseGivesNoLineAndTheSearchGoesOn) {
  Random random(1);
  for (int second = 0; second < 300; ++second) {
    for (size_t at = 0; at < bytes.size(); at += 8) {
      const uint64_t seconds = readings.coarse_wall / 1s;
      put(at, std::array{random(), random() & 0x1f'00ff'ffff, seconds}.at(random.below(3)));
    }
    ASSERT_FALSE(look());
    readings.before += 1s;
    readings.after += 1s;
  }
  bytes = {};
  publish(20);
  EXPECT_TRUE(look());
}

}  // namespace
}  // namespace sc
