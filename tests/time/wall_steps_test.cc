#include "common/time/wall_steps.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

TEST(WallSteps, EachStepForwardCountsOnceAndAStepBackHidesNone) {
  WallSteps steps;
  EXPECT_EQ(steps.observe(5h), 0ns) << "only changes count";
  EXPECT_EQ(steps.observe(5h + 2s), 2s);
  EXPECT_EQ(steps.observe(5h + 2s), 0ns);
  EXPECT_EQ(steps.observe(4h), 0ns);
  EXPECT_EQ(steps.observe(4h + 750ms), 750ms);
}

TEST(WallSteps, AStepWhileNoProcessRanCounts) { EXPECT_EQ(WallSteps(1s).observe(3s), 2s); }

}  // namespace
}  // namespace sc
