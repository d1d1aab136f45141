#include "protocol/utc/numbering.h"

#include <gtest/gtest.h>

#include <vector>

namespace sc::test {
namespace {

// Of a chronyd that follows a reference clock, and did so before the server started.
class FirstPulse : public testing::Test {
 protected:
  static SourceReply ntp(std::optional<Duration> newest) {
    return {.listed = true, .id = 2, .newest = newest, .error = 5ms};
  }
  static SourceReply other_clock(std::optional<Duration> newest) {
    return {.listed = true, .id = 3, .newest = newest, .is_clock = true};
  }

  // Goes through chronyd's list a few times.
  bool is_numbered() {
    bool numbered = false;
    for (int round = 0; round < 8; ++round) {
      const uint32_t index = numbering.next_index();
      numbering.on_source(index < sources.size() ? sources[index] : SourceReply{});
      raw += kReferencePeriod;
      numbered = numbering.vouches_for(tracking, {.wall = raw + adjusted, .adjusted = adjusted});
    }
    return numbered;
  }
  // Once the last source has measured again.
  bool after_a_poll() {
    sources.back().newest = sources.back().newest.value() + 1us;
    return is_numbered();
  }

  Numbering numbering;
  Tracking tracking;
  std::vector<SourceReply> sources{
      {.listed = true, .selected = Measurement{}, .id = 1, .newest = 0ns, .is_clock = true}};
  Duration raw{};
  Duration adjusted{};
};

TEST_F(FirstPulse, IsNumberedByAnNtpSourceThatMeasuresAnewAndAgrees) {
  sources.push_back(ntp(3ms));
  EXPECT_FALSE(is_numbered());
  EXPECT_FALSE(after_a_poll());
  EXPECT_TRUE(after_a_poll());
}

TEST_F(FirstPulse, NotByOneThatDisagreesOrIsSilent) {
  for (const Duration ahead : {-1000ms, 100ms}) {
    sources = {sources.front(), ntp(ahead)};
    for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
  }
  sources.back() = ntp(std::nullopt);
  EXPECT_FALSE(is_numbered());
}

TEST_F(FirstPulse, AMoveOrAPauseOfTheWatchVoidsItsNumber) {
  sources.push_back(ntp(0ns));
  for (Duration* moves : {&adjusted, &raw}) {
    is_numbered();
    after_a_poll();
    ASSERT_TRUE(after_a_poll());
    *moves += 1s;
    EXPECT_FALSE(is_numbered());
    EXPECT_FALSE(after_a_poll());
  }
}

TEST_F(FirstPulse, AStartOfChronydThatWasWatchedNumbersItThroughLaterUpdates) {
  sources.push_back(ntp(std::nullopt));
  tracking.was_gathering = true;
  ASSERT_TRUE(is_numbered());
  tracking = {.correction = -30ms, .updated = UtcTime{1s}, .taken_off = 30ms};
  EXPECT_TRUE(is_numbered());
}

TEST_F(FirstPulse, AnOnlySourceGivesTheWholeTimeUnlessChronydStartedOnLocal) {
  sources.front().stratum = 9;
  EXPECT_FALSE(is_numbered());
  sources.front().stratum = 0;
  EXPECT_TRUE(is_numbered());
}

TEST_F(FirstPulse, EveryOtherClockMustBeOnTheSameSecond) {
  sources.push_back(other_clock(-900ms));
  for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
  sources.back().newest = 100ms;
  EXPECT_TRUE(after_a_poll());
}

}  // namespace
}  // namespace sc::test
