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
      numbered = numbering.vouches_for(tracking, {.wall = raw + adjusted, .adjusted = adjusted},
                                       agreed(), 100);
    }
    return numbered;
  }
  std::optional<UtcSpan> agreed() const {
    if (!agreed_within) return std::nullopt;
    return UtcSpan{UtcTime{raw}, UtcTime{raw}}.padded(*agreed_within);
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
  std::optional<Duration> agreed_within;  // the cluster's UTC, of `raw`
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

TEST_F(FirstPulse, ItsNumberLastsUntilSlewsAndDriftMayHaveReachedAnotherSecond) {
  for (const auto& [slew, lasts] : {std::pair{0us, 4000s}, {760us, 200s}}) {
    tracking.was_gathering = true;
    is_numbered();
    tracking.was_gathering = false;
    const Duration began = raw;
    while (is_numbered() && raw < began + 2h) adjusted += slew;
    EXPECT_LT(abs(raw - began - lasts), 1s);
  }
}

TEST_F(FirstPulse, SoDoesTheWordOfAnNtpSourceThatHasFallenSilent) {
  sources.push_back(ntp(0ns));
  is_numbered();
  after_a_poll();
  ASSERT_TRUE(after_a_poll());
  while (is_numbered() && adjusted < 1s) adjusted += 760us;
  EXPECT_LT(adjusted, kNearlyHalfASecond);
}

TEST_F(FirstPulse, NoListOfReferenceClocksNumbersIt) {
  for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
  for (const Duration ahead : {-900ms, 0ms}) {
    sources = {sources.front(), other_clock(ahead)};
    for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
  }
}

TEST_F(FirstPulse, NorDoesASourceThatAllowsTheNextSecond) {
  agreed_within = 2s;
  sources.push_back(ntp(0ns));
  sources.back().error = 2s;
  for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
}

TEST_F(FirstPulse, NorOneThatHoldsItAtOneEdgeAndReachesHalfASecondFromIt) {
  agreed_within = adjusted = 300ms;
  EXPECT_FALSE(is_numbered());
}

TEST_F(FirstPulse, TheClustersUtcNumbersItIfItAgreesWhateverElseIsListed) {
  sources.insert(sources.end(), {ntp(std::nullopt), other_clock(450ms)});
  agreed_within = 20ms;
  for (const Duration step : {-1000ms, 100ms, 0ms}) {
    adjusted = step;
    EXPECT_EQ(is_numbered(), step == 0ms);
  }
}

TEST_F(FirstPulse, TheNarrowerOfTheClustersUtcAndAnNtpSourceDecides) {
  adjusted = -100ms;
  sources.push_back(ntp(-100ms));
  sources.back().error = 150ms;
  agreed_within = 20ms;
  for (int poll = 0; poll < 5; ++poll) EXPECT_FALSE(after_a_poll());
  sources.back() = ntp(0ns);
  EXPECT_TRUE(after_a_poll());
}

}  // namespace
}  // namespace sc::test
