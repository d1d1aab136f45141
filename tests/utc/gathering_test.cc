#include "protocol/utc/gathering.h"

#include <gmock/gmock.h>

namespace sc::test {
namespace {

// Of a chronyd with one source, which has just started.
class FirstUpdate : public testing::Test {
 protected:
  FirstUpdate() {
    shows(std::nullopt);
    shows(std::nullopt);
  }

  void shows(std::optional<Duration> newest) {
    gathering.on_source(0,
                        {.listed = true, .id = id, .newest = newest, .age = age, .error = error});
    gathering.on_unsynchronized(correction, next_reading());
  }
  // It has taken `taken_off` off its time. With no `newest`, another source was asked for.
  bool is_vouched_for(std::optional<Duration> newest, Duration taken_off) {
    Tracking tracking{.correction = correction - taken_off,
                      .updated = updated,
                      .interval = interval,
                      .taken_off = taken_off};
    if (newest) {
      tracking.measurement = {.ahead = *newest, .error = 100us, .age = 1s, .source = id};
      gathering.on_source(0, {true, tracking.measurement, id, newest, age, error});
    }
    return gathering.vouches_for(tracking, next_reading(), 100);
  }
  WallReading next_reading() {
    raw += kReferencePeriod;
    return {.wall = raw + adjusted, .adjusted = adjusted};
  }

  Gathering gathering;
  uint64_t id = 7;
  Duration age{};
  Duration error{};
  Duration raw{};
  Duration adjusted{};
  Duration correction{};
  UtcTime updated;
  Duration interval{};
};

TEST_F(FirstUpdate, IsBelievedOnceIfItAgreesWithASourceThatWasSeenToMeasure) {
  shows(2s + 1us);
  EXPECT_FALSE(is_vouched_for(std::nullopt, 2s));
  EXPECT_TRUE(is_vouched_for(2s + 2us, 2s));
  EXPECT_FALSE(is_vouched_for(2s + 2us, 2s));
}

TEST_F(FirstUpdate, SoIsOneOnEqualSamplesThatStayYoung) {
  while (raw < 3s) shows(0ns);
  EXPECT_TRUE(is_vouched_for(0ns, 0s));
}

TEST_F(FirstUpdate, NotOneOnASampleThatOnlyGrowsOlder) {
  for (; raw < 5s; age = floor<std::chrono::seconds>(raw)) shows(0ns);
  EXPECT_FALSE(is_vouched_for(0ns, 0s));
}

TEST_F(FirstUpdate, SoIsOneThatStepsTheWallClock) {
  shows(2s + 1us);
  adjusted -= 2s;
  correction += 2s;
  EXPECT_TRUE(is_vouched_for(2s + 2us, 2s));
}

TEST_F(FirstUpdate, SoIsOneAfterAMoveThatTwoMeasurementsHaveFollowed) {
  adjusted += 2ms;
  shows(std::nullopt);
  shows(std::nullopt);
  shows(2ms + 1us);
  EXPECT_TRUE(is_vouched_for(2ms + 2us, 2ms));
}

TEST_F(FirstUpdate, SoIsOneByAServerOfAPoolThatWasNeverSeenEmpty) {
  id = 8;
  shows(1us);
  shows(2us);
  EXPECT_FALSE(is_vouched_for(std::nullopt, 0s));
  EXPECT_EQ(gathering.index_of(id), 0);
  EXPECT_TRUE(is_vouched_for(3us, 0s));
  EXPECT_FALSE(gathering.index_of(id));
}

TEST_F(FirstUpdate, SoIsOneByOffsetsThatAreTooLargeToDiffer) {
  id = 8;
  age = 1s;
  shows(24h);
  age = 0s;
  shows(24h);
  error += 1us;
  shows(24h);
  EXPECT_TRUE(is_vouched_for(24h, 24h + 5ms));
}

TEST_F(FirstUpdate, NotOneThatItselfMakesAStoredSampleLookNew) {
  age = 1s;
  shows(24h);
  age = 0s;
  error += 1us;
  EXPECT_FALSE(is_vouched_for(24h, 24h));
}

TEST_F(FirstUpdate, NorOneByAPulseThatHasSlippedIntoTheNextSecond) {
  age = 1s;
  shows(1us);
  age = 0s;
  shows(1us);
  EXPECT_FALSE(is_vouched_for(1us, 0s));
}

TEST_F(FirstUpdate, NotOneAfterAMoveThatOnlyOneHas) {
  shows(1us);
  adjusted += 2ms;
  shows(1us);
  shows(1us);
  EXPECT_FALSE(is_vouched_for(2us, 0s));
}

TEST_F(FirstUpdate, NorOneThatComesWithAMove) {
  shows(1us);
  shows(2us);
  adjusted -= 1s;
  EXPECT_FALSE(is_vouched_for(3us, 0s));
}

TEST_F(FirstUpdate, NorOneThatItsNewestMeasurementContradicts) {
  shows(1us);
  shows(-1s);
  EXPECT_FALSE(is_vouched_for(-1s + 1us, -300ms));
}

TEST_F(FirstUpdate, NorOneByReloadedSamples) {
  shows(1us);
  shows(1us);
  EXPECT_FALSE(is_vouched_for(1us, 0s));
}

TEST_F(FirstUpdate, NorOneByARoundedCopy) {
  id = 8;
  shows(10ms);
  shows(12'345'678ns);
  EXPECT_FALSE(is_vouched_for(12'345'680ns, 12ms));
}

TEST_F(FirstUpdate, NorOneByASourceThatHasJustReplacedAnother) {
  shows(1us);
  id = 8;
  shows(2us);
  EXPECT_FALSE(is_vouched_for(3us, 0s));
}

TEST_F(FirstUpdate, NorOneAfterALull) {
  shows(1us);
  raw += 1s;
  shows(2us);
  EXPECT_FALSE(is_vouched_for(3us, 0s));
}

TEST_F(FirstUpdate, NorALaterUpdate) {
  shows(1us);
  interval = 1s;
  EXPECT_FALSE(is_vouched_for(2us, 0s));
}

TEST_F(FirstUpdate, NorThatOfTheNextChronyd) {
  shows(1us);
  EXPECT_FALSE(is_vouched_for(std::nullopt, 0s));
  updated += 1s;
  EXPECT_FALSE(is_vouched_for(2us, 0s));
}

}  // namespace
}  // namespace sc::test
