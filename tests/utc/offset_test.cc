#include <gmock/gmock.h>

#include "common/base/random.h"
#include "protocol/utc/keeper.h"
#include "protocol/utc/vote.h"

namespace sc {
namespace {

constexpr ClusterTime kNoon{1'800'014'400s};
constexpr ClusterTime kMidnight = kNoon + 12h;
constexpr Era kEra{7, 100, 150, 250ms};

RateRange rate() { return kEra.rates().real_per_cluster; }

UtcOffset around(Duration center, Duration half_width, ClusterTime at = kNoon, bool leap = false) {
  return {at, center - half_width, center + half_width, leap};
}

// The time runs at one of its limits, and every span has the truth at one of its edges.
TEST(UtcOffset, HoldsUtcAtTheVeryLimits) {
  Random random(1);
  const auto at_an_edge = [&](auto truth) {
    const Duration width(random.below(5'000'000));
    return random.below(2) == 0 ? std::pair(truth, truth + width) : std::pair(truth - width, truth);
  };
  for (int n = 0; n < 100'000; ++n) {
    const __int128_t speed = n % 2 == 0 ? 1'000'100LL * 1'000'150 : 999'900LL * 999'850;
    const auto time_at = [&](Duration real) {
      return kNoon + Duration(static_cast<int64_t>(real.count() * speed / 1'000'000'000'000));
    };
    const UtcTime start{kNoon.time_since_epoch() + 37s};
    const auto [utc_from, utc_to] = at_an_edge(start);
    const auto [from, to] = at_an_edge(time_at(0s));
    const UtcOffset offset = UtcOffset::of({utc_from, utc_to}, false, {from, to}, rate());

    const Duration later(random.below(n % 4 < 2 ? 400'000'000 : 1'000'000'000'000));
    const auto [earliest, latest] = at_an_edge(time_at(later - kDelay) + kDelay);
    const UtcSpan utc = utc_of(Span{earliest, latest}.padded(1ns), offset, rate());
    ASSERT_LE(utc.earliest, start + later) << n;
    ASSERT_GE(utc.latest, start + later) << n;
  }
}

TEST(UtcOffset, IsNarrowestForReadsOneDelayLater) {
  const UtcOffset offset = around(0s, 100us);
  EXPECT_EQ(offset_of_stamp(offset, kNoon + kDelay, rate()).half_width(), 100us);
  EXPECT_NEAR(offset_of_stamp(offset, kNoon + kDelay + 1s, rate()).half_width() / 1us, 350, 1);
}

TEST(UtcOffset, AllowsForALeapSecondThatItCannotRuleOut) {
  const auto allows = [](Duration from, Duration to, bool leap) {
    return around(0s, 0s, kMidnight + from, leap).moved(kMidnight + to, rate()).half_width() -
               abs(to - from) / 3000 >
           100ms;
  };
  EXPECT_FALSE(allows(-10s, 10s, false));
  EXPECT_FALSE(allows(-10s, -3s, true));
  EXPECT_TRUE(allows(-10s, -1s, true));
  EXPECT_TRUE(allows(-10s, 10s, true));
  EXPECT_TRUE(allows(10s, -10s, false));
  EXPECT_TRUE(allows(-61min, 1s, false));
}

TEST(UtcOffset, TheBestEdgesAreKeptUnlessTheyContradict) {
  const UtcOffset old = around(0s, 1ms);
  const UtcOffset aged = old.moved(kNoon + 1s, rate());
  EXPECT_EQ(best_edges({kNoon + 1s, 0s, 1s}, old, rate()), (UtcOffset{kNoon + 1s, 0s, aged.most}));
  EXPECT_EQ(best_edges(around(1s, 2ms, kNoon + 1s), old, rate()), around(1s, 2ms, kNoon + 1s));
}

TEST(UtcOffset, WhoeverCountsNoVotesKeepsTheNewestWhole) {
  const auto after = [](const UtcOffset& news) {
    std::optional<UtcOffset> held = around(0s, 1ms);
    keep_newest(held, news, kNoon + 1s);
    return held.value();
  };
  for (const UtcOffset& newer : {around(20ms, 30ms, kNoon + 1s), UtcOffset::unknown(kNoon + 1s)})
    EXPECT_EQ(after(newer), newer);
  for (const UtcOffset& useless :
       {around(1s, 0s, kNoon - 1s), around(1h, 0s, kNoon + 1h), UtcOffset{kNoon + 1s, 1ns, 0ns},
        around(kLargestDuration, 0s, kNoon + 1s)})
    EXPECT_EQ(after(useless), around(0s, 1ms));
}

TEST(UtcVote, IsRightUnlessAMajorityIsWrong) {
  Random random(2);
  const auto some = [&](uint64_t limit) { return Duration(random.below(limit)); };
  for (int n = 0; n < 100'000; ++n) {
    const size_t references = 1 + random.below(7);
    const size_t liars = random.below(references / 2 + 1);
    std::vector<UtcOffset> heard;
    for (size_t k = 0; k < references; ++k) {
      if (random.below(5) == 0) continue;
      heard.push_back(k < liars
                          ? around(some(4000) - 2us, some(1000), kNoon + some(4'000'000) - 2ms)
                          : UtcOffset{kNoon, -some(1000), some(1000), true});
    }
    const auto voted = outvoted(heard, references, rate());
    ASSERT_EQ(voted.has_value(), heard.size() > references / 2) << n;
    if (voted) {
      ASSERT_FALSE(voted->misses(around(0s, 0s))) << n;
      ASSERT_TRUE(voted->leap) << n;
    }
  }
}

TEST(UtcVote, MasksOneOfThreeAndRefusesWhenNoTwoAgree) {
  std::vector heard{around(0s, 1ms), around(0s, 1ms), around(1h, 0s, kNoon + 1h, true)};
  EXPECT_EQ(outvoted(heard, 3, rate()), around(0s, 1ms));
  heard[1] = around(1s, 1ms);
  heard[2] = around(2s, 1ms);
  EXPECT_EQ(outvoted(heard, 3, rate()), std::nullopt);
}

class Keeping : public testing::Test {
 protected:
  Keeping() {
    keeper.set_references({1, 2, 3});
    pass(0s);
  }
  void pass(Duration time) {
    now += time;
    keeper.advance(kEra, Span{now, now});
  }
  void vote(uint64_t from, Duration center, uint64_t era = kEra.id) {
    keeper.on_vote(from, {era, around(center, 100us, now)});
  }

  ClusterTime now = kNoon;
  UtcKeeper keeper{9};
};

TEST_F(Keeping, CountsEachListedServerOnceAndOnlyInItsEra) {
  vote(1, 0s);
  vote(1, 0s);
  vote(4, 0s);
  vote(2, 0s, kEra.id - 1);
  keeper.on_offset(kEra.id + 1, around(0s, 0s));
  EXPECT_EQ(keeper.offset(kEra), std::nullopt);
  vote(2, 0s);
  EXPECT_EQ(keeper.offset(kEra), around(0s, 100us));
  const Era next{kEra.id + 1, 100, 150, 250ms};
  EXPECT_EQ(keeper.offset(next), std::nullopt);
  keeper.advance(next, std::nullopt);
  EXPECT_EQ(keeper.offset(next), std::nullopt);
}

TEST_F(Keeping, LiesThatAreFarApartDoNotAddUpEvenIfReplayed) {
  const UtcVote lie{kEra.id, around(1s, 100us, now)};
  keeper.on_vote(1, lie);
  pass(4s);
  keeper.on_vote(1, lie);
  vote(2, 1s);
  EXPECT_EQ(keeper.offset(kEra), std::nullopt);
}

// The sound ones are too wide to contradict what the wrong ones said.
TEST_F(Keeping, AnErrorEndsASecondAfterMostReferencesAgreeAgain) {
  for (Duration t{}; t < 10s; t += kReferencePeriod) {
    pass(kReferencePeriod);
    // Another server hands back what this one told it.
    if (const auto told = keeper.offset(kEra)) keeper.on_offset(kEra.id, told->moved(now, rate()));
    for (const uint64_t from : {1, 2, 3})
      keeper.on_vote(from, {kEra.id, t < 5s ? around(20ms, 100us, now) : around(0s, 30ms, now)});
    if (t > 6s) {
      ASSERT_EQ(keeper.offset(kEra), around(0s, 30ms, now)) << t / 1ms;
    }
  }
}

TEST_F(Keeping, StaysFreshAndNarrowWhileALiarIsLeftWithOneOther) {
  vote(1, 0s);
  vote(2, 0s);
  pass(10s);
  vote(1, 0s);
  vote(3, 1s);
  EXPECT_EQ(keeper.status().age, 0s);
  EXPECT_LT(keeper.offset(kEra).value().half_width(), 3ms);
}

TEST_F(Keeping, DismissingAReferenceWithdrawsTheOffsetFromHosts) {
  for (const std::vector<uint64_t>& left : {std::vector<uint64_t>{3, 4}, {}}) {
    keeper.set_references({1, 2, 3});
    vote(1, 20ms);
    vote(2, 20ms);
    std::optional<UtcOffset> hosts = keeper.offset(kEra);
    keeper.set_references({1, 2, 3, 4});
    EXPECT_EQ(keeper.offset(kEra), around(20ms, 100us, now));
    pass(1ms);
    keeper.set_references(left);
    keep_newest(hosts, keeper.offset(kEra), now);
    EXPECT_GT(utc_of({now, now}, hosts.value(), rate()).half_width(), kEra.refuse);
    EXPECT_EQ(keeper.status().offset, std::nullopt);
    EXPECT_EQ(keeper.aim(), std::nullopt);
  }
}

TEST_F(Keeping, AServerThatHoldsNoOffsetWithdrawsItToo) {
  keeper.advance(kEra, std::nullopt);
  keeper.set_references({});
  pass(1s);
  EXPECT_EQ(keeper.offset(kEra), UtcOffset::unknown(now));
}

// The servers have restarted since the dismissal, and have nothing to say.
TEST(Withdrawal, AHostKeepsAStaleOffsetOnlyWhileAServerHoldsOne) {
  const UtcOffset old = around(20ms, 100us);
  std::optional<UtcOffset> held = old;
  keep_newest(held, std::nullopt, kNoon + 1s);
  EXPECT_EQ(held, old);
  keep_newest(held, std::nullopt, kNoon + 3s);
  EXPECT_FALSE(held.value().known());
  keep_newest(held, old, kNoon + 4s);
  EXPECT_EQ(held, old);

  // A server that was cut off tallied this one just after the others' withdrawal.
  keep_newest(held, UtcOffset::unknown(kNoon - 1s), kNoon + 5s);
  keep_newest(held, old, kNoon + 6s);
  EXPECT_FALSE(held.value().known());

  // A new agent must overwrite what the last one left in the page.
  held.reset();
  keep_newest(held, std::nullopt, kNoon + 7s);
  EXPECT_FALSE(held.value().known());
}

TEST_F(Keeping, WhatAnotherListAgreedOnLimitsNoEdge) {
  keeper.set_references({1});
  pass(1s);
  vote(1, 50ms);
  const UtcOffset old = keeper.offset(kEra).value();
  UtcKeeper restarted{8};
  restarted.set_references({1, 2});
  keeper.set_references({1, 2});
  for (UtcKeeper* one : {&keeper, &restarted}) {
    one->advance(kEra, Span{now, now});
    one->on_offset(kEra.id, old);
    one->on_vote(1, {kEra.id, old});
    one->on_vote(2, {kEra.id, around(0s, 100us, now)});
    EXPECT_EQ(one->offset(kEra), around(25ms, 25100us, now));
  }
}

TEST_F(Keeping, AServerThatStartsInADisputeLearnsWhatItsOwnListAgreedOn) {
  keeper.set_references({1, 2});
  vote(1, 0s);
  vote(2, 0s);
  for (const std::vector<uint64_t>& list : {std::vector<uint64_t>{2, 1}, {1, 4}}) {
    UtcKeeper restarted{8};
    restarted.set_references(list);
    const auto dispute = [&] {
      pass(10ms);
      restarted.advance(kEra, Span{now, now});
      restarted.on_vote(list[1], {kEra.id, around(2s, 100us, now)});
      restarted.on_vote(list[0], {kEra.id, around(0s, 100us, now)});
    };
    dispute();
    EXPECT_EQ(restarted.offset(kEra), std::nullopt);
    restarted.on_offset(kEra.id, keeper.offset(kEra), keeper.agreed_list());
    dispute();
    EXPECT_EQ(restarted.offset(kEra).value().half_width() < 1ms, list[0] == 2);
  }
}

TEST_F(Keeping, IfNobodyTellsItTheOuterEdgesCount) {
  for (const Duration wait : {0s, 1s}) {
    pass(wait);
    vote(1, 0s);
    vote(2, 50ms);
  }
  EXPECT_EQ(keeper.offset(kEra), around(25ms, 25100us, now));
}

TEST_F(Keeping, ALiarThatGrowsTooWideToReadEndsNoDispute) {
  vote(1, 0s);
  vote(2, 0s);
  pass(3s);
  vote(1, 0s);
  vote(2, 1s);
  keeper.on_vote(2, {kEra.id, around(500ms, 501ms, now)});
  EXPECT_LT(keeper.offset(kEra).value().half_width(), 1ms);
}

// The offset then widens on the liar's side only, and time would follow its center away from UTC.
TEST_F(Keeping, DoesNotLeanWhileTheReferencesThatAreLeftDisagree) {
  vote(1, 0s);
  vote(2, 0s);
  for (int n = 0; n < 5; ++n) {
    pass(1s);
    vote(1, 0s);
    vote(3, 30s);
  }
  EXPECT_EQ(keeper.aim(), std::nullopt);
  vote(2, 0s);
  EXPECT_EQ(keeper.aim(), now.time_since_epoch());
}

TEST_F(Keeping, LeansOnlyByAFreshOffset) {
  vote(1, 5ms);
  vote(2, 5ms);
  pass(1s);
  EXPECT_EQ(keeper.aim(), now.time_since_epoch() + 5ms);
  pass(2s);
  EXPECT_EQ(keeper.aim(), std::nullopt);
  EXPECT_EQ(keeper.status().age, 3s);
}

}  // namespace
}  // namespace sc
