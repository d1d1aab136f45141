// What the cluster's frames permit the steerers of sites and regions.

#include "protocol/steering/permits.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "rounds.h"

namespace sc::test {
namespace {

// Servers 1 and 2 are pinned, 1 ms wide. Site a asks for things.
class Permitting : public Rounds {
 protected:
  Permitting() { advance(0s); }

  // The frame after `history`, at that time.
  Frame after(const History& history, Duration at, const std::vector<TetherRequest>& requests) {
    auto round = reports({1, 2}, at);
    for (Report& one : round) know(one, around(at, 1ms), kPinned + at);
    Frame made = next(history, round, around(at, 1ms)).value();
    renew_permits(history, requests, roster, made);
    return made;
  }
  Permit advance(Duration by, const std::vector<TetherRequest>& requests = {}) {
    frame = after({frame}, now += by, requests);
    return permit_in(frame, site);
  }
  // From an older frame, or one that has only the era.
  Permit restore(const Frame& disks, Duration by) {
    now += by;
    frame = after({disks, kPinned + now + 2ms}, now, {});
    now += 10ms;
    return permit_in(frame, site);
  }
  TetherRequest asking(Duration grant, std::optional<Duration> tie = std::nullopt) const {
    TetherRequest request{.key = site, .era = frame.era.id, .wider = kClusterKey, .grant = grant};
    if (tie) request.tie = {kPinned + now, *tie};
    return request;
  }
  TetherRequest offering(Duration grant) const {
    TetherRequest request = asking(grant);
    request.birth = {.horizon = kPinned + now};
    return request;
  }
  TetherRequest straying() const {
    TetherRequest request = asking(1ms);
    request.offset = 1s;
    return request;
  }

  const ScopeKey site{Scope::site, id_of("a")};
  Frame frame = empty.frame;
  Duration now{};
};

TEST_F(Permitting, AfterAGapANameGainsOnlyFromWhenItEntersTheTable) {
  restore(frame, 1s);
  ScopeTable table{.upgraded = true};
  const auto near_at_after = [&](Duration by) {
    advance(by);
    follow_table(table, frame);
    return permit_in(frame, site).near_at.value();
  };
  const ClusterTime entered = near_at_after(1h);
  EXPECT_GT(entered, kPinned + now - 1s);
  table.entries = {{.key = site, .electorate = {.voters = {{1, 2}}}}};
  EXPECT_EQ(near_at_after(1h), entered);
  table.entries.clear();
  const ClusterTime left = near_at_after(1h);
  EXPECT_GT(left, kPinned + now - 1s);
}

TEST_F(Permitting, DeletedNamesNeverCrowdTheRostersOutOfAnErasFirstFrame) {
  ScopeTable table{.upgraded = true};
  for (ScopeId id = 1; id <= 2 * kMostListedScopes; ++id)
    table.entries.push_back({.key = {Scope::region, id}});
  list_old_scopes(Past::leased, roster, table, frame);
  follow_table(table, frame);
  EXPECT_EQ(permit_in(frame, site).past, Past::leased);
  const Permit left_out = permit_in(frame, table.entries.back().key);
  EXPECT_FALSE(left_out.unborn);
  EXPECT_FALSE(left_out.near_at);
}

TEST_F(Permitting, OnePinDoesNotRaiseTheMark) {
  const Pins pins{{1, around(0s, 1ms)}, {2, around(0s, 5ms)}};
  Frame first = next(empty, reports({1, 2}, 0s), pins).value();
  renew_permits(empty, {}, roster, first);
  EXPECT_EQ(permit_in(first, site).mark, kPinned - 5ms);
}

TEST_F(Permitting, AScopeIsBornOnceAndGetsNothingBefore) {
  EXPECT_TRUE(advance(1s, {asking(2ms)}).unborn);
  TetherRequest of_another_era = offering(2ms);
  ++of_another_era.era;
  EXPECT_TRUE(advance(1s, {of_another_era}).unborn);

  const Permit born = advance(1s, {offering(2ms)});
  EXPECT_FALSE(born.unborn);
  EXPECT_EQ(born.tether.value().bound, 2ms);
  const Permit again = advance(1s, {offering(1ms)});
  EXPECT_EQ(again.birth.value().horizon, born.birth.value().horizon);
  EXPECT_EQ(again.tether, born.tether);
  advance(10s);
  EXPECT_FALSE(advance(1s, {offering(1ms)}).birth);
}

TEST_F(Permitting, NoScopeIsBornAfterAGap) {
  EXPECT_FALSE(restore(frame, 1s).unborn);
  EXPECT_FALSE(advance(1s, {offering(2ms)}).birth);
}

TEST_F(Permitting, NorOnceANameHasBeenDroppedFromTheList) {
  for (ScopeId id = 1; id <= kMostListedScopes; ++id)
    frame.permits->scopes.push_back({{Scope::region, id}});
  EXPECT_TRUE(advance(1s).unborn);
  frame.permits->scopes.push_back({{Scope::region, 1000}});
  EXPECT_FALSE(advance(1s).unborn);
}

TEST_F(Permitting, TheOffsetRisesAtTheSlewUpToHalfOfTheRefusalLimit) {
  const Duration first = advance(1s, {offering(1ms)}).offset;
  EXPECT_EQ(advance(10s, {straying()}).offset, first + 1500us);
  EXPECT_EQ(advance(10s).offset, first + 1500us);
  EXPECT_EQ(advance(1h, {straying()}).offset, 125ms);
}

TEST_F(Permitting, AGapRaisesThePaddingButNotTheOffset) {
  const Duration first = advance(1s, {offering(1ms)}).offset;
  const Frame backup = frame;
  const Duration lost = advance(100s, {straying()}).offset;
  const Permit resumed = restore(backup, 1s);
  EXPECT_GE(resumed.padding, lost);
  EXPECT_EQ(resumed.offset, first);

  // The lost frames may have run ahead of the marks, as far as the gap's end.
  frame = after({backup, kPinned + now + 10s}, now, {});
  EXPECT_EQ(advance(5s, {straying()}).offset, first);
}

// One wide pin puts the horizon ahead of the time, while the offset goes on rising with the marks.
TEST_F(Permitting, ThePaddingGrowsFromTheLastMarkAndNotFromTheHorizon) {
  advance(1s, {offering(1ms)});
  frame.horizon += 100s;
  const Frame backup = frame;
  const Duration lost = advance(100s, {straying()}).offset;
  EXPECT_GE(restore(backup, 1s).padding, lost);
}

TEST_F(Permitting, DisksOfAnotherEraGiveTheLargestPaddingAndNoOffset) {
  const Permit resumed = restore(empty.frame, 1s);
  EXPECT_EQ(resumed.padding, 125ms);
  EXPECT_EQ(resumed.offset, 0ns);
}

TEST_F(Permitting, TheBoundRisesWithTheGrantAndFallsOnlyByATieAfterThatHasLapsed) {
  advance(1s, {offering(1ms)});
  EXPECT_EQ(advance(1s, {asking(5ms)}).tether.value().bound, 5ms);
  EXPECT_EQ(advance(1s, {asking(2ms, 1ms)}).tether.value().bound, 5ms);
  advance(8s);
  EXPECT_EQ(advance(1s, {asking(2ms, 1ms)}).tether.value().bound, 5ms);
  advance(1s);
  EXPECT_EQ(advance(1s, {asking(2ms, 3ms)}).tether.value().bound, 3ms);
  EXPECT_EQ(advance(1s, {asking(2ms, 1ms)}).tether.value().bound, 2ms);
}

TEST_F(Permitting, AGapDeletesTheBoundUntilLostPermitsHaveLapsed) {
  advance(1s, {offering(1ms)});
  EXPECT_FALSE(restore(frame, 20s).tether.value().bound);
  advance(9s);
  EXPECT_FALSE(advance(1s, {asking(1ms, 1ms)}).tether.value().bound);
  advance(1s);
  EXPECT_EQ(advance(1s, {asking(1ms, 1ms)}).tether.value().bound, 1ms);
}

TEST_F(Permitting, ABoundHoldsForOneWiderScopeOnly) {
  roster.settings.regions = {{"r", {"a", "b"}}};
  advance(1s, {offering(1ms)});
  TetherRequest to_region = asking(1ms, 1ms);
  to_region.wider = {Scope::region, id_of("r")};
  EXPECT_FALSE(advance(1s, {to_region}).tether.value().bound);
  roster.settings.regions = {{"q", {"a", "b"}}};
  EXPECT_FALSE(advance(1s, {to_region}).tether);
}

// Requests come late and often, and the disks go back to any frame of any history. A tie says that
// the scope lies on the wider time, and so does away with each grant that had lapsed by then.
TEST_F(Permitting, EveryPermitAllowsForAllEarlierOnesOfAnyHistory) {
  Random random(1);
  std::vector<TetherRequest> requests{offering(1ms)};
  std::vector<Permit> permits{advance(1s, requests)};
  std::vector<Frame> backups{empty.frame, frame};
  ClusterTime last_tie;
  int bounded = 0;
  for (int step = 0; step < 1000; ++step) {
    requests.push_back(asking(1ms * (random.below(8) == 0 ? 1 + random.below(5) : 1), 0ms));
    requests.back().offset = 1ms * random.below(125);
    const size_t late = random.below(std::min<size_t>(requests.size(), 4));
    const TetherRequest& request = requests[requests.size() - 1 - late];
    const Duration pause = 10ms * (1 + random.below(400));
    const bool gap = random.below(25) == 0;
    if (!gap && request.tie) last_tie = std::max(last_tie, request.tie->after);
    const Permit permit =
        gap ? restore(backups[random.below(backups.size())], pause) : advance(pause, {request});
    backups.push_back(frame);
    permits.push_back(permit);

    const auto bound = permit.tether.value_or(Tether{}).bound;
    if (bound) ++bounded;
    for (const Permit& earlier : permits) {
      ASSERT_GE(permit.padding, earlier.offset) << step;
      if (!bound || earlier.expiry() < last_tie) continue;
      ASSERT_TRUE(earlier.tether) << step;
      ASSERT_GE(bound, earlier.tether->grant) << step;
    }
  }
  EXPECT_GT(bounded, 200);
}

TEST_F(Permitting, ASiteIsNewOnlyIfNeitherRosterNorTableHadIt) {
  EXPECT_FALSE(names_in_use(roster, {}));
  ScopeTable table{.upgraded = true};
  const auto new_since = [&](const Roster& earlier) {
    return scopes_of_new_sites(names_in_use(earlier, table).value(), roster);
  };
  EXPECT_TRUE(new_since(roster).empty());
  EXPECT_TRUE(new_since({}).contains(site));
  table.entries.push_back({.key = site});
  EXPECT_FALSE(new_since({}).contains(site));
}

// After 100 s in which frames may have been lost, a scope's anchors have spans of 35 ms by the
// hosts, and of 10 ms by the wider time. Only the first has 50 ms to spare if nobody has steered.
class AidedGap : public Rounds {
 protected:
  static std::vector<Report> round(Duration at, const Estimate& own) {
    auto all = reports({1, 2}, at);
    const Span near = around(at, 10ms);
    for (Report& one : all) {
      know(one, own.span, own.basis);
      one.near_wider = {near.earliest, near.latest};
      one.permitted = {near.latest + 1s, near.earliest - 1s};
    }
    return all;
  }
  // Whether the word allows a pin that is a point, `off` the middle.
  bool allows(const Estimate& by_hosts, Duration off) const {
    const History lost{{.era = empty.frame.era}, kPinned + 101s};
    const Frame resumed = next(lost, round(100s, by_hosts), around(100s, 10ms)).value();
    const Estimate by_pin{.span = around(100s + 1ms, 10ms), .basis = resumed.horizon};
    return next({.frame = resumed, .steered_until = kPinned}, round(100s + 1ms, by_pin),
                around(100s + 1ms + off))
        .has_value();
  }
};

TEST_F(AidedGap, AWordStillCreditsTheSpansFromBeforeTheGap) {
  const Estimate by_hosts{.span = around(100s, 35ms), .basis = kPinned};
  EXPECT_TRUE(allows(by_hosts, 9ms));
  const Estimate wider{.span = around(100s, 45ms), .basis = kPinned};
  EXPECT_TRUE(allows(wider, 4ms));
  EXPECT_FALSE(allows(wider, 6ms));
}

}  // namespace
}  // namespace sc::test
