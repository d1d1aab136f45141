// How the pins of narrower scopes are tied to the cluster's, and what that proves.

#include "protocol/steering/stored_frame.h"
#include "rounds.h"

namespace sc::test {
namespace {

// Cluster pins of no width give an offset of half a millisecond.
class ScopeOffset : public Rounds {
 protected:
  static constexpr Duration kOffset = 500us;

  // Pins site a's servers, with the site's time `lead` ahead of the cluster's.
  Result<Frame> pinned(const History& history, Duration at, Duration lead) const {
    Pins pins;
    for (const OscillatorId oscillator : {1, 2}) {
      pins[Scope::cluster][oscillator] = around(at);
      pins[Scope::site][oscillator] = around(at + lead);
    }
    return next(history, reports({1, 2}, at), pins);
  }
  // A new oscillator of site a, with no link. It knows only the cluster's time, and that exactly.
  static Report stranger(Duration at) {
    Report one = report(11, at);
    know(one, around(at), kPinned + at);
    return one;
  }
  Limit in_site(const History& history, const Report& one) const {
    const Frame last = opened(history, {one}, topology);
    const Evidence evidence(last, {one}, topology);
    return Proofs(*last.timeline(Scope::site, id_of("a")), evidence, 0).allowed().value();
  }
  static Limit within(Duration offset, Duration at) {
    return {kPinned + at - offset, kPinned + at + offset};
  }
  // As a steerer that knows nothing of offsets would have stored it.
  static Frame migrated(Frame frame) {
    frame.scope_offset = 0ns;
    frame.has_every_scope = false;
    return frame_in(payload_of(frame)).value();
  }
};

TEST_F(ScopeOffset, AScopesPinMustCoverTheClustersOncePadded) {
  for (const int sign : {1, -1}) {
    const Frame first = pinned(empty, 0s, sign * kOffset).value();
    EXPECT_EQ(first.scope_offset, kOffset);
    EXPECT_FALSE(pinned(empty, 0s, sign * (kOffset + 1ns)));
    EXPECT_TRUE(pinned({first}, 1s, sign * kOffset));
    EXPECT_FALSE(pinned({first}, 1s, sign * (kOffset + 1ns)));
  }
}

TEST_F(ScopeOffset, AnAnchorWithNoClusterPinGetsNoOther) {
  const Pins pins{{Scope::cluster, {{1, around(0s)}}}, {Scope::site, {{2, around(0s)}}}};
  EXPECT_FALSE(next(empty, reports({1, 2}, 0s), pins));
}

TEST_F(ScopeOffset, ASiteThatLostAllItsClocksGoesOnFromTheClustersTimePadded) {
  EXPECT_EQ(in_site({pinned(empty, 0s, kOffset).value()}, stranger(1s)), within(kOffset, 1s));
}

TEST_F(ScopeOffset, ItRisesWithTheClustersWidthNoFasterThanTheSlewAndNeverFalls) {
  Frame frame = pinned(empty, 0s, 0s).value();
  const auto offset_after = [&](Duration at, Duration reserve) {
    const auto round = reports({1, 2}, at);
    const Frame last = opened({frame}, round, topology);
    const Plan plan{{{{0, around(at), reserve}, {1, around(at), reserve}}, {}}};
    frame = next_frame(last, {last, round, topology}, plan).value();
    return frame.scope_offset;
  };
  EXPECT_NEAR(offset_after(2s, 2ms) / 1us, 800, 1);
  EXPECT_EQ(offset_after(1min, 2ms), 4500us);
  EXPECT_EQ(offset_after(2min, 0ms), 4500us);
  EXPECT_EQ(offset_after(2h, 1s), 125ms);
}

TEST_F(ScopeOffset, LostFramesMayHaveRaisedIt) {
  const Frame first = pinned(empty, 0s, 0s).value();
  EXPECT_EQ(in_site({first, first.horizon + 10s}, stranger(10s)), within(kOffset + 1500us, 10s));
  EXPECT_EQ(in_site({empty.frame, kPinned + 10s}, stranger(10s)), within(125ms, 10s));
}

TEST_F(ScopeOffset, AScopeThatMayHaveBegunInALostFrameDoesNotBeginAgain) {
  const Frame first = next(empty, reports({4, 5}, 0s), around(0s)).value();
  EXPECT_EQ(in_site({first}, stranger(0s)).highest_earliest, ClusterTime::max());
  const History lost{first, first.horizon};
  EXPECT_EQ(in_site(lost, stranger(0s)), within(kOffset, 0s));

  auto round = reports({4, 5}, 1s);
  for (Report& one : round) know(one, around(1s), kPinned + 1s);
  const Frame later = next(lost, round, around(1s)).value();
  EXPECT_EQ(in_site({later}, stranger(2s)), within(kOffset, 2s));
}

TEST_F(ScopeOffset, NorDoesOneThatWasDroppedWithItsSite) {
  Frame frame = pinned(empty, 0s, kOffset).value();
  const Topology whole = topology;
  auto round = reports({4, 5}, 1s);
  for (Report& one : round) know(one, around(1s), kPinned + 1s);
  roster.members.erase(roster.members.begin(), roster.members.begin() + 3);
  topology = Topology(roster);
  frame = next({frame}, round, around(1s)).value();
  ASSERT_FALSE(frame.timeline(Scope::site, id_of("a")));
  topology = whole;
  EXPECT_EQ(in_site({frame}, stranger(2s)), within(kOffset, 2s));
}

TEST_F(ScopeOffset, AScopeOutlastsItsReads) {
  const Frame first = pinned(empty, 0s, 0s).value();
  const Duration late = 2 * first.era.readable_for();
  auto round = reports({4, 5}, late);
  for (Report& one : round) know(one, around(late), first.horizon);
  EXPECT_TRUE(next({first}, round, around(late)).value().timeline(Scope::site, id_of("a")));
}

TEST_F(ScopeOffset, AStoredFrameWithoutOneGetsOneThatCoversItsScopes) {
  for (const Duration lead : {20ms, -20ms}) {
    Frame frame = pinned(empty, 0s, 0s).value();
    for (Row& row : frame.timelines.back().rows) {
      row.pin = around(lead);
      row.own.limit = {kPinned + lead, kPinned + lead};
    }
    EXPECT_EQ(migrated(frame).scope_offset, 20ms);
  }
}

TEST_F(ScopeOffset, RowsOfAScopeThatHasEndedCountLessTheSlewSince) {
  for (const Duration lead : {20ms, -20ms}) {
    Frame frame = pinned(empty, 0s, 0s).value();
    frame = next({frame}, reports({1, 2}, 10s), around(10s)).value();
    for (Row& row : frame.timelines.back().rows) row.own.limit = {kPinned + lead, kPinned + lead};
    EXPECT_NEAR(migrated(frame).scope_offset / 1us, 18'500, 1);
  }
}

TEST_F(ScopeOffset, ItIsTheLargestWhereSuchAFramesRowsCannotTell) {
  Frame lost = pinned(empty, 0s, 0s).value();
  EXPECT_EQ(migrated(lost).scope_offset, kOffset);
  Frame strangers = lost;
  for (Row& row : strangers.timelines.back().rows) row.at.oscillator += 10;
  EXPECT_EQ(migrated(strangers).scope_offset, 125ms);
  lost.timelines.back().lost_until = lost.horizon;
  EXPECT_EQ(migrated(lost).scope_offset, 125ms);
}

// As heirs they would keep the padded limit for good, though a link may yet prove a better one.
TEST_F(ScopeOffset, AnchorsThatOnlyItRelatesToTheirScopeInheritNoRows) {
  const Frame first = pinned(empty, 0s, 0s).value();
  auto round = reports({11, 12}, 1s);
  for (Report& one : round) know(one, around(1s), kPinned + 1s);
  const auto keeps_old_rows = [&](Duration half_width) {
    Pins pins;
    for (const OscillatorId oscillator : {11, 12}) {
      pins[Scope::cluster][oscillator] = around(1s);
      pins[Scope::site][oscillator] = around(1s, half_width);
    }
    return next({first}, round, pins).value().timelines.back().row(1) != nullptr;
  };
  EXPECT_TRUE(keeps_old_rows(kOffset));
  EXPECT_FALSE(keeps_old_rows(2 * kOffset));
}

}  // namespace
}  // namespace sc::test
