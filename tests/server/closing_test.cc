#include "protocol/server/closing.h"

#include <gtest/gtest.h>

#include "protocol/server/voter.h"

namespace sc {
namespace {

constexpr Era kEra{7, 100, 150, 250ms};
constexpr Era kEarlier{6, 100, 150, 250ms};
constexpr ClusterTime kNow{1000h};

class Closing : public testing::Test {
 protected:
  Duration left() const { return left_to_close(old, permit); }

  OldLeases old{.floor = {kEra, kNow - 1h}, .cluster = {kNow, kNow}};
  Permit permit{.era = kEra, .near_at = kNow};
};

TEST_F(Closing, TakesALeaseAndBothSpreads) {
  EXPECT_GE(left(), 11'500ms);
  old.count.counted = 11'600ms;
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
  old.count = {.counted = 1h, .whole = true};
  old.floor = {kEarlier, kNow + 30s};
  EXPECT_GT(left(), 30s);
  EXPECT_LT(left(), 31s);
}

TEST_F(Closing, WholeFloorsMayBeOldCopiesSoTheDateCountsToo) {
  permit.near_at.reset();
  old.count.whole = true;
  old.floor = {kEarlier, kNow - 16h};
  EXPECT_GT(left(), 11'500ms + 28'800ms);
  permit.dated_at = kNow - 8h;
  EXPECT_GT(left(), 11'500ms + 14'400ms);
  EXPECT_LT(left(), 27s);
}

TEST_F(Closing, FloorsThatAreNotWholeBoundNothing) {
  permit.dated_at = std::exchange(permit.near_at, std::nullopt);
  old.count.counted = 1h;
  EXPECT_EQ(left(), kWithoutEnd);
  old.count.named = kNow + 30s;
  EXPECT_GT(left(), 30s + kLease);
  EXPECT_LT(left(), 31s + kLease);
  old.count.counted_when_named = kLease + 1s;
  EXPECT_LT(left(), 31s);
}

TEST_F(Closing, AWordStandsInForDisksButNotForFramesThatVotersRemember) {
  permit.past = Past::ended;
  old.count.counted = 1h;
  old.floor = {kEarlier, kNow + 30s};
  EXPECT_EQ(left(), 0ns);
  old.count.remembered = kNow + 20s;
  EXPECT_GT(left(), 30s);
}

TEST_F(Closing, NoWordOverrulesFramesThatADiskShows) {
  old.count = {.counted = 1h, .named = kNow - 1h};
  old.floor = {kEarlier, kNow + 30s + Voter::kAhead + kLease};
  EXPECT_GT(left(), 30s);
  old.floor.leased_until = kNow + 40s;
  EXPECT_GT(left(), 40s + Voter::kUnsaved);
  permit.near_at.reset();
  old.floor.era = kEra;
  EXPECT_GT(left(), 40s + Voter::kUnsaved);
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
