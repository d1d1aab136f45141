// How far the pins of narrower scopes may lie from the cluster's time, and what that proves.

#include "protocol/steering/stored_frame.h"
#include "rounds.h"

namespace sc::test {
namespace {

// Cluster pins of no width give an offset of half a millisecond.
class ScopeOffset : public Rounds {
 protected:
  static constexpr Duration kOffset = 500us;

  // As a steerer of release 0.6.0 made it, with a timeline for site a too.
  Frame with_a_site() const {
    Frame frame = first;
    Timeline line = frame.timelines.front();
    line.scope = Scope::site;
    line.id = id_of("a");
    frame.timelines.push_back(std::move(line));
    return frame;
  }
  static std::vector<Report> permitted(const std::vector<OscillatorId>& oscillators, Duration at) {
    auto round = reports(oscillators, at);
    for (Report& one : round) permit(one, kOffset);
    return round;
  }
  // As a steerer that knows nothing of offsets would have stored it.
  static Frame migrated(Frame frame) {
    frame.scope_offset = 0ns;
    frame.has_every_scope = false;
    return frame_in(payload_of(frame)).value();
  }

  Frame first = next(empty, reports({1, 2}, 0s), around(0s)).value();
};

TEST_F(ScopeOffset, AScopesPinMustKeepToItsPermit) {
  for (const int sign : {1, -1}) {
    const Frame edge = next(empty, permitted({1, 2}, 0s), around(sign * kOffset)).value();
    EXPECT_FALSE(next(empty, permitted({1, 2}, 0s), around(sign * (kOffset + 1ns))));
    EXPECT_TRUE(next({edge}, permitted({1, 2}, 1s), around(1s + sign * kOffset)));
    EXPECT_FALSE(next({edge}, permitted({1, 2}, 1s), around(1s + sign * (kOffset + 1ns))));
  }
}

TEST_F(ScopeOffset, ASiteThatLostAllItsClocksGoesOnFromTheWiderTimePadded) {
  for (const History& history : {History{first}, History{first, first.horizon + 1s}}) {
    EXPECT_FALSE(next(history, reports({11}, 1s), around(1s, kOffset)));
    EXPECT_TRUE(next(history, permitted({11}, 1s), around(1s, kOffset)));
    EXPECT_FALSE(next(history, permitted({11}, 1s), around(1s, kOffset - 1ns)));
  }
}

TEST_F(ScopeOffset, ItRisesWithTheClustersWidthNoFasterThanTheSlewAndNeverFalls) {
  Frame frame = first;
  EXPECT_EQ(frame.scope_offset, kOffset);
  const auto offset_after = [&](Duration at, Duration reserve) {
    const auto round = reports({1, 2}, at);
    const Frame last = opened({frame});
    const Plan plan{{{0, around(at), reserve}, {1, around(at), reserve}}};
    frame = next_frame(last, {last, round, topology}, plan).value();
    return frame.scope_offset;
  };
  EXPECT_NEAR(offset_after(2s, 2ms) / 1us, 800, 1);
  EXPECT_EQ(offset_after(1min, 2ms), 4500us);
  EXPECT_EQ(offset_after(2min, 0ms), 4500us);
  // A site that far off could not be read after a resume with a larger one.
  EXPECT_EQ(offset_after(1h, 170ms), 71500us);
  EXPECT_EQ(offset_after(2h, 100ms), 125ms);
}

TEST_F(ScopeOffset, LostFramesMayHaveRaisedIt) {
  EXPECT_EQ(opened({first, first.horizon + 10s}).scope_offset, kOffset + 1500us);
  EXPECT_EQ(opened({empty.frame, kPinned + 10s}).scope_offset, 125ms);
}

TEST_F(ScopeOffset, AScopeThatMayHaveBegunInALostFrameDoesNotBeginAgain) {
  auto round = reports({1, 2}, 1s);
  for (Report& one : round) know(one, around(1s), kPinned + 1s);
  EXPECT_TRUE(next({first}, round, around(1s)).value().has_every_scope);
  const Frame later = next({first, first.horizon}, round, around(1s)).value();
  EXPECT_FALSE(later.has_every_scope);
  EXPECT_FALSE(next({later}, reports({1, 2}, 2s), around(2s)).value().has_every_scope);
}

TEST_F(ScopeOffset, NorDoesOneThatAnOlderSteererHasPinned) {
  const Frame old = frame_in(payload_of(with_a_site())).value();
  ASSERT_TRUE(old.has_every_scope && old.timeline(Scope::site, id_of("a")));
  const Frame frame = next({old}, reports({1, 2}, 1s), around(1s)).value();
  EXPECT_EQ(frame.timelines.size(), 1);
  EXPECT_FALSE(frame.has_every_scope);
  EXPECT_EQ(frame.scope_offset, old.scope_offset);
}

TEST_F(ScopeOffset, AStoredFrameWithoutOneGetsOneThatCoversItsScopes) {
  for (const Duration lead : {20ms, -20ms}) {
    Frame frame = with_a_site();
    for (Row& row : frame.timelines.back().rows) {
      row.pin = around(lead);
      row.own.limit = {kPinned + lead, kPinned + lead};
    }
    EXPECT_EQ(migrated(frame).scope_offset, 20ms);
  }
}

TEST_F(ScopeOffset, RowsOfAScopeThatHasEndedCountLessTheSlewSince) {
  for (const Duration lead : {20ms, -20ms}) {
    Frame frame = with_a_site();
    frame.timelines.front() = next({first}, reports({1, 2}, 10s), around(10s))->timelines.front();
    for (Row& row : frame.timelines.back().rows) row.own.limit = {kPinned + lead, kPinned + lead};
    EXPECT_NEAR(migrated(frame).scope_offset / 1us, 18'500, 1);
  }
}

TEST_F(ScopeOffset, ItIsTheLargestWhereSuchAFramesRowsCannotTell) {
  Frame lost = with_a_site();
  EXPECT_EQ(migrated(lost).scope_offset, kOffset);
  Frame strangers = lost;
  for (Row& row : strangers.timelines.back().rows) row.at.oscillator += 10;
  EXPECT_EQ(migrated(strangers).scope_offset, 125ms);
  lost.timelines.back().lost_until = lost.horizon;
  EXPECT_EQ(migrated(lost).scope_offset, 125ms);
}

// As heirs they would keep the padded limit for good, though a link may yet prove a better one.
TEST_F(ScopeOffset, AnchorsThatOnlyItRelatesToTheirScopeInheritNoRows) {
  const auto keeps_old_rows = [&](Duration half_width) {
    return next({first}, permitted({11, 12}, 1s), around(1s, half_width)).value().has_row_on(1);
  };
  EXPECT_TRUE(keeps_old_rows(kOffset));
  EXPECT_FALSE(keeps_old_rows(2 * kOffset));
}

}  // namespace
}  // namespace sc::test
