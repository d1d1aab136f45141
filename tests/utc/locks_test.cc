#include "protocol/utc/locks.h"

#include <gtest/gtest.h>

#include <vector>

namespace sc::test {
namespace {

// chronyd follows the first of two reference clocks, and the second is a serial receiver.
class LockedPulses : public testing::Test {
 protected:
  Duration slip_after(Duration time) {
    now += time;
    for (uint32_t index = 0; index <= sources.size(); ++index)
      locks.on_source(index, index < sources.size() ? sources[index] : SourceReply{}, now);
    return locks.slip_of(tracking);
  }

  std::vector<SourceReply> sources{
      {.listed = true, .id = 1, .newest = 0ns, .error = 1us, .is_clock = true, .spread = 1s},
      {.listed = true, .id = 2, .newest = 0ns, .error = 200ms, .is_clock = true, .spread = 8s}};
  Tracking tracking{.source = 1, .pulse_rate = 10};
  Locks locks;
  Duration now{};
};

TEST_F(LockedPulses, SlipOnlyIfTheOtherClockMayErrByHalfTheirPeriod) {
  EXPECT_EQ(slip_after(1s), 400ms);
  tracking.pulse_rate = 1;
  EXPECT_EQ(slip_after(1s), 0ns);
}

TEST_F(LockedPulses, NeitherAnNtpSourceNorTheSelectedClockIsALock) {
  tracking.source = 2;
  EXPECT_EQ(slip_after(1s), 0ns);
  sources[1].is_clock = false;
  tracking.source = 1;
  EXPECT_EQ(slip_after(1s), 0ns);
}

TEST_F(LockedPulses, AnNtpSourceIsLockedToNothing) {
  sources[0].is_clock = false;
  EXPECT_EQ(slip_after(1s), 0ns);
}

TEST_F(LockedPulses, NothingIsKnownUntilTheWholeListIs) {
  locks.on_source(0, sources[0], now);
  EXPECT_EQ(locks.slip_of(tracking), kLargestDuration);
  locks.on_source(2, {}, now);
  EXPECT_EQ(locks.slip_of(tracking), kLargestDuration);
}

TEST_F(LockedPulses, AClockWithNoSampleIsAwaitedForTwoOfItsPollsAfterEachStart) {
  sources[1].newest.reset();
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(slip_after(1s), kLargestDuration);
    EXPECT_EQ(slip_after(15s), kLargestDuration);
    EXPECT_EQ(slip_after(2s), 0ns);
    locks.on_unsynchronized();
  }
}

}  // namespace
}  // namespace sc::test
