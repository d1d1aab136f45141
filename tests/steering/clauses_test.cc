// One test for each clause of the rule that random play doesn't reach.

#include "rounds.h"

namespace sc::test {
namespace {

class Clause : public Rounds {
 protected:
  // Reports that know the cluster's time to a millisecond.
  static std::vector<Report> knowing(const std::vector<OscillatorId>& oscillators, Duration at) {
    std::vector<Report> round = reports(oscillators, at);
    for (Report& one : round) know(one, around(at, 1ms), kPinned + at);
    return round;
  }
  // Pins them at real time 0.
  Frame founded(const std::vector<OscillatorId>& oscillators) const {
    return next(empty, knowing(oscillators, 0s), around(0s)).value();
  }
  Frame after(const Frame& last, const std::vector<OscillatorId>& oscillators, Duration at) const {
    return next({last}, knowing(oscillators, at), around(at, 1ms)).value();
  }
  std::optional<Limit> allowed(const History& history, const Report& one) const {
    const Frame last = opened(history);
    const Evidence evidence(last, {one}, topology);
    return Proofs(cluster(last), evidence, 0).allowed();
  }
  static const Timeline& cluster(const Frame& frame) { return frame.timelines.front(); }
};

TEST_F(Clause, APinMustBeWellFormedAndInItsScope) {
  roster.members.resize(3);
  topology = Topology(roster);
  const Frame last = opened(empty);
  const Evidence evidence(last, knowing({1, 4, 2}, 0s), topology);
  const auto accepts = [&](std::vector<Choice> pins) {
    return next_frame(last, evidence, {std::move(pins)}).has_value();
  };
  const Span pin = around(0s, 1ms);
  EXPECT_TRUE(accepts({{0, pin}}));
  EXPECT_FALSE(accepts({{0, pin}, {1, pin}}));
  EXPECT_FALSE(accepts({{0, pin}, {0, pin}}));
  EXPECT_FALSE(accepts({{0, around(0s, -1ns)}}));
}

TEST_F(Clause, ReportsThatNoMessageRelatesGetNoPins) {
  EXPECT_FALSE(next(empty, {report(1, 0s), report(4, 0s)}, around(0s, 100ms)));
  EXPECT_FALSE(next({founded({1, 2, 3})}, {report(4, 1s)}, around(1s, 100ms)));
}

TEST_F(Clause, PinsDoNotHoldIfOscillatorsOutrunTheSlew) {
  empty.frame.era.slew_ppm = 99;
  EXPECT_EQ(hold_for(empty.frame.era, roster.settings), 0ns);
  EXPECT_TRUE(next(empty, reports({1, 2}, 0s), around(0s)));
  hold = 1ns;
  EXPECT_FALSE(next(empty, reports({1, 2}, 0s), around(0s)));
}

TEST_F(Clause, ARowWaitsUntilItsHoldIsOver) {
  hold = 500ms;
  const Frame first = founded({1, 2, 3});
  EXPECT_TRUE(cluster(after(first, {1, 2}, 400ms)).row(3));
  EXPECT_FALSE(cluster(after(first, {1, 2}, 600ms)).row(3));
}

TEST_F(Clause, ARowWaitsForALinkThatCanHandItOver) {
  const Frame first = next(empty, reports({1, 2, 3}, 0s), around(0s, 1ms)).value();
  for (const Duration delay : {0ms, 2ms}) {
    auto round = reports({1, 2}, 1s);
    for (Report& one : round) {
      const LocalTime now = one.at.ticks;
      one.links.push_back({3, {now - 2 * delay, now - delay}, {now - delay, now}});
    }
    const Frame second = next({first}, round, around(1s, 3ms)).value();
    EXPECT_EQ(cluster(second).row(3) != nullptr, delay > 0ns);
  }
}

// The inherited pin holds on another counter, which may run 200 ppm slower than the heir's. So its
// limit is looser than the heir's own at first, and tighter a second later.
TEST_F(Clause, ALegacyCountsWhileItsHoldRunsOnAnotherCounter) {
  Frame frame = next(empty, reports({1}, 0s), around(0s)).value();
  frame.horizon = kPinned + 10s;
  frame.timelines.front().rows.front().legacy = {{kPinned + 10us, kPinned - 10us}, frame.horizon};
  frame.timelines.front().rows.front().own.limit = {kPinned, kPinned};
  frame.timelines.front().rows.front().pin = around(0s, 1ms);
  frame = next({frame}, reports({1}, 1ms), around(1ms, 1ms)).value();
  ASSERT_TRUE(cluster(frame).rows.front().legacy);
  EXPECT_LT(allowed({frame}, report(1, 1s)).value().highest_earliest, kPinned + 1s + 10us);
}

TEST_F(Clause, ARemovedSitesRowsGoToTwoHeirsOfOneSite) {
  const Frame first = founded({1, 2, 4, 5, 7, 8});
  EXPECT_TRUE(cluster(after(first, {1, 2}, 1s)).row(7));
  roster.members.resize(6);
  topology = Topology(roster);
  EXPECT_TRUE(cluster(after(first, {1, 4}, 1s)).row(7));
  EXPECT_FALSE(cluster(after(first, {1, 2}, 1s)).row(7));
}

TEST_F(Clause, RowsDoNotPileUpWhileTheirHoldsRun) {
  hold = kLongestHold;
  Frame frame = founded({1, 2, 3});
  for (OscillatorId n = 1; n <= 400; ++n) frame = after(frame, {1, 2, 10 * n + 3}, n * 10ms);
  EXPECT_LT(cluster(frame).rows.size(), 200);
}

TEST_F(Clause, ASpanOfAnotherScopeProvesNothing) {
  const Frame first = founded({1, 2, 3});
  Report stranger = report(11, 1s);
  know(stranger, around(1s, 1ms), first.horizon);
  EXPECT_TRUE(allowed({first}, stranger));
  stranger.times.cluster().id = id_of("b");
  EXPECT_FALSE(allowed({first}, stranger));
}

TEST_F(Clause, AfterLostFramesNoRowsStandInForASpan) {
  const History lost{founded({1, 2, 3}), kPinned + 1s};
  Report one = report(4, 1s);
  for (const OscillatorId peer : {1, 2, 3}) link(one, peer);
  EXPECT_FALSE(allowed(lost, one));
  know(one, around(1s, 1ms), kPinned + 1s);
  EXPECT_TRUE(allowed(lost, one));
}

// The roster's floor may have risen since the link's messages passed.
TEST_F(Clause, OnlyTheFloorThatCameWithALinkCounts) {
  roster.settings.floors = {{"a", "b", 2ms}};
  topology = Topology(roster);
  auto round = reports({1, 4}, 0s);
  EXPECT_FALSE(Evidence(empty.frame, round, topology).contradict(0, 1));
  for (Report& one : round) one.floors.assign(one.links.size(), 2ms);
  EXPECT_TRUE(Evidence(empty.frame, round, topology).contradict(0, 1));
}

TEST_F(Clause, AChainPassesThroughOneServerOnlyInADeclaredSite) {
  roster.members.resize(7);
  std::vector round{report(1, 0s), report(4, 0s), report(7, 0s)};
  link(round[2], 1);
  link(round[2], 4);
  EXPECT_FALSE(Evidence(empty.frame, round, Topology(roster)).between(0, 1).least);
  roster.settings.unmasked_sites = {"c"};
  EXPECT_EQ(Evidence(empty.frame, round, Topology(roster)).between(0, 1).least, 0ns);
}

TEST_F(Clause, AnUndeclaredSiteOfOneServerGetsNoPin) {
  roster.members.resize(7);
  const auto pinned = [&] {
    topology = Topology(roster);
    return next(empty, reports({1, 2, 7}, 0s), around(0s)).has_value();
  };
  EXPECT_FALSE(pinned());
  roster.settings.unmasked_sites = {"c"};
  EXPECT_TRUE(pinned());
}

}  // namespace
}  // namespace sc::test
