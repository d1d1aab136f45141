#include "protocol/server/base_pins.h"

#include <gmock/gmock.h>

#include "anchor_replies.h"

namespace sc::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class Permitted : public AnchorReplies {
 protected:
  std::vector<ProbeReply> round(std::vector<ProbeReply> all, const Permit& given) {
    pins.on_probe(ticket);
    return pins.permitted(reports(std::move(all)), given, ticket, roster);
  }
  // Each has the region's time to 1 ms too.
  std::vector<ProbeReply> in_region(Duration at) const {
    auto all = replies(at);
    for (ProbeReply& reply : all) know(reply, region, around(at, 1ms));
    return all;
  }
  Permit tethered(Duration at, Duration grant, std::optional<Duration> bound) const {
    Permit given = permit(at);
    given.tether = {.wider = region, .grant = grant, .bound = bound};
    return given;
  }

  BasePins pins;
  uint64_t ticket = 1;
};

TEST_F(Permitted, APinReachesToWithinTheOffsetOfBothEdgesOfTheClustersSpan) {
  EXPECT_EQ(round(replies(1s), permit(0s)).at(0).report.permitted, limit(1s, -2ms, 2ms));
}

TEST_F(Permitted, ItsHoldTakesTwiceTheDriftOffThat) {
  Permit holding = permit(0s);
  holding.hold = 1s;
  const Limit held = round(replies(1s), holding).at(0).report.permitted.value();
  EXPECT_LE(held.highest_earliest, kZero + 1s - 2200us);
  EXPECT_GE(held.lowest_latest, kZero + 1s + 2200us);
}

TEST_F(Permitted, ATetherBindsTooAndTakesASpanOfItsScope) {
  const Permit given = tethered(0s, 500us, std::nullopt);
  EXPECT_THAT(round(replies(1s), given), IsEmpty());
  auto all = replies(1s);
  know(all[0], region, around(1s + 3ms, 1ms));
  EXPECT_EQ(round(all, given).at(0).report.permitted, limit(1s, -2ms, 3500us));
}

TEST_F(Permitted, APermitServesUntilTheUpperEdgeIsTenSecondsPastItsMark) {
  EXPECT_THAT(round(replies(10s - 5ms), permit(0s)), SizeIs(3));
  EXPECT_THAT(round(replies(10s - 4ms), permit(0s)), IsEmpty());
}

TEST_F(Permitted, ASpanOfAnotherEraOrPastTheRefusalLimitIsOfNoUse) {
  auto all = replies(1s);
  ++all[0].wider_eras.cluster();
  know(all[1], kClusterKey, around(1s, 251ms));
  const auto served = round(all, permit(0s));
  ASSERT_THAT(served, SizeIs(1));
  EXPECT_EQ(served[0].report.anchor, id(3));
}

TEST_F(Permitted, NoPinComesBeforeTheBirth) {
  Permit unborn = permit(0s);
  unborn.unborn = true;
  EXPECT_THAT(round(replies(1s), unborn), IsEmpty());

  Permit born = permit(1s);
  born.birth.emplace();
  auto all = replies(1s);
  all[0].permit = unborn;
  all[1].permit = born;
  EXPECT_EQ(newest_permit(all).value().mark, born.mark);
  const auto served = round(all, born);
  ASSERT_THAT(served, SizeIs(1));
  EXPECT_EQ(served[0].report.anchor, id(2));
}

class Resuming : public Permitted {
 protected:
  std::optional<Limit> near(Duration at, const Permit& given) {
    return round(in_region(at), given).at(0).report.near_wider;
  }
};

TEST_F(Resuming, TakesAPermitThatIsLaterThanTheTokens) {
  EXPECT_FALSE(near(1s, permit(0s)));
  EXPECT_FALSE(near(2s, permit(1s + 5ms)));
  EXPECT_EQ(near(3s, permit(1s + 6ms)), limit(3s, -9ms, 9ms));
}

TEST_F(Resuming, OneAnchorCannotMakeAPermitSeemLater) {
  auto all = replies(1s);
  know(all[0], kClusterKey, around(0s, 5ms));
  round(all, permit(0s));
  EXPECT_FALSE(near(2s, permit(500ms)));
}

TEST_F(Resuming, BeginsAgainWithOtherTokens) {
  near(1s, permit(0s));
  ASSERT_TRUE(near(2s, permit(2s)));
  ++ticket;
  EXPECT_FALSE(near(3s, permit(3s)));
  EXPECT_TRUE(near(4s, permit(4s)));
}

TEST_F(Resuming, ReportsFromBeforeATokenShowNothing) {
  pins.on_probe(ticket++);
  pins.permitted(reports(replies(1s)), permit(0s), ticket, roster);
  EXPECT_FALSE(near(2s, permit(2s)));
}

TEST_F(Resuming, ATethersBoundStandsInForThePadding) {
  near(1s, tethered(0s, 1ms, 2ms));
  EXPECT_EQ(near(2s, tethered(2s, 1ms, 2ms)), limit(2s, -3ms, 3ms));
}

TEST_F(Resuming, AllowsForEachPermitThatThisTermHasUsedSince) {
  near(1s, tethered(0s, 1ms, 1ms));
  ASSERT_EQ(near(2s, tethered(2s, 1ms, 1ms)), limit(2s, -2ms, 2ms));
  EXPECT_EQ(near(2s + 1ms, tethered(2s + 1ms, 3ms, 3ms)), limit(2s + 1ms, -4ms, 4ms));
  EXPECT_EQ(near(2s + 2ms, permit(2s + 2ms)), limit(2s + 2ms, -9ms, 9ms));
}

using Ties = Permitted;

TEST_F(Ties, GoByTheFarEdgesAtTheSecondNearestAnchor) {
  auto all = in_region(1s);
  know(all[0], site, around(1s, 0ms));
  EXPECT_FALSE(tie_to(region, site, reports(all), permit(0s), roster));
  know(all[1], site, around(1s - 2ms, 500us));
  know(all[2], site, around(1s + 7ms, 0ms));
  const auto tie = tie_to(region, site, reports(all), permit(0s), roster).value();
  EXPECT_EQ(tie.distance, 3500us);
  EXPECT_EQ(tie.after, kZero + 1s - 5ms);
}

}  // namespace
}  // namespace sc::test
