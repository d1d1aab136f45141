#include "common/time/wall_steps.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

TEST(WallSteps, EachStepForwardCountsOnceAndAStepBackHidesNone) {
  WallSteps steps;
  EXPECT_EQ(steps.observe(5h, kWatchPeriod), 0ns) << "only changes count";
  EXPECT_EQ(steps.observe(5h + 2s, kWatchPeriod), 2s);
  EXPECT_EQ(steps.observe(5h + 2s, kWatchPeriod), 0ns);
  EXPECT_EQ(steps.observe(4h, kWatchPeriod), 0ns);
  EXPECT_EQ(steps.observe(4h + 750ms, kWatchPeriod), 750ms);
}

TEST(WallSteps, AnyChangeThatNobodySawMayHideAnyLoss) {
  EXPECT_EQ(WallSteps(1s).observe(3s, kLongestAbsence), 2s);
  EXPECT_EQ(WallSteps(1s).observe(3s, kLongestAbsence + 1ns), std::nullopt);
  EXPECT_EQ(WallSteps(1s).observe(0s, 1h), std::nullopt);
  EXPECT_EQ(WallSteps(1s).observe(1s, 1h), 0ns);
}

}  // namespace
}  // namespace sc
