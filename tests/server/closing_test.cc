#include "protocol/server/closing.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Era kEra{7, 100, 150, 250ms};
constexpr ClusterTime kNow{1000h};

class Closing : public testing::Test {
 protected:
  Duration left() const { return left_to_close(old, permit); }

  OldLeases old{.floor = kNow - 1h, .cluster = {kNow, kNow}};
  Permit permit{.era = kEra, .near_at = kNow};
};

TEST_F(Closing, TakesALeaseAndBothSpreads) {
  EXPECT_GE(left(), 11'500ms);
  old.counted = 11'600ms;
  EXPECT_EQ(left(), 0ns);
}

TEST_F(Closing, TakesHalfAMillisecondMoreForEachSecondUnseen) {
  const Duration at_once = left();
  permit.near_at = kNow - 8h;
  EXPECT_GE(left() - at_once, 14'400ms);
  EXPECT_LT(left() - at_once, 14'500ms);
}

TEST_F(Closing, InANewEraTheClustersTimeMustPassTheFloor) {
  permit.near_at.reset();
  old.counted = 1h;
  old.floor = kNow + 30s;
  EXPECT_GT(left(), 30s);
}

TEST_F(Closing, AWordStandsInForDisksButNotForFramesThatVotersRemember) {
  permit.past = Past::ended;
  old.counted = 1h;
  old.floor = kNow + 30s;
  EXPECT_EQ(left(), 0ns);
  old.remembered = true;
  EXPECT_GT(left(), 30s);
}

TEST_F(Closing, ALeadThatIsRecordedAsAnEarlierTimeIsWaitedOut) {
  const Duration at_once = left();
  permit.near_at = backdated(kNow, 5min, kEra.rates());
  EXPECT_GE(left() - at_once, 5min);
  EXPECT_LT(left() - at_once, 5min + 1s);
  EXPECT_EQ(backdated(kNow, 1h, kEra.rates()), std::nullopt);
}

TEST_F(Closing, SpansWithNoExpiryTakeTheWaitForAnEra) {
  old.endless = true;
  EXPECT_GT(left(), kEra.readable_for());
}

}  // namespace
}  // namespace sc
