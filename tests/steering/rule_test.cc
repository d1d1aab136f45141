#include <gtest/gtest.h>

#include <array>

#include "world.h"

namespace sc::test {
namespace {

template <class T, size_t N>
T pick(Random& random, const std::array<T, N>& choices) {
  return choices[random.below(N)];
}

void disturb(World& world, Random& random) {
  world.steering = random.below(5) != 0;
  world.greedy = random.below(3) == 0;
  world.hold = pick(random, std::array<Duration, 3>{0ms, 500ms, 2s});
  world.wall_error = random.below(2) == 0 ? 1h : -1h;
  world.cut_off.clear();
  world.unanchored.clear();
  for (size_t site = 0; site < 4; ++site) {
    if (random.below(6) == 0) world.cut_off.insert(site);
    if (random.below(12) == 0) world.unanchored.insert(site);
  }
  if (random.below(2) == 0) world.kill_anchor(random.below(4));
  if (random.below(8) == 0) world.reboot(random.below(4));
  if (random.below(16) == 0) world.lose_frames();
}

// Delays are wholly one-sided or zero, floors are the whole delay, and the policy pulls as hard as
// it may, so no slack is left to hide a limit that is too loose.
TEST(Rule, SomeTimePassesThroughEveryPinUnderRandomFaults) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    std::map<std::pair<size_t, size_t>, double> trips;
    const double longest = pick(random, std::array{0.0, 0.2, 30.0});
    for (size_t a = 0; a < 4; ++a) {
      for (size_t b = a + 1; b < 4; ++b)
        trips[{a, b}] = std::min(longest, pick(random, std::array{0.0, 0.2, 5.0, 30.0}));
    }
    const double share = pick(random, std::array{0.0, 0.5, 1.0});
    World world(one_way(4, trips, share), static_cast<double>(random.below(2)), seed);
    world.jitter = 0ns;
    world.flip = pick(random, std::array{0.0, 0.05});
    world.lean = pick(random, std::array<Duration, 2>{0ns, 1ms});
    world.run(1s);
    for (int fault = 0; fault < 30; ++fault) {
      disturb(world, random);
      world.run(pick(random, std::array<Duration, 4>{50ms, 200ms, 1s, 3s}));
    }
    ASSERT_LE(world.oracle().worst_excess(), 0.01) << "seed " << seed;
    ASSERT_EQ(world.refused(), 0) << "the policy suggested a forbidden frame; seed " << seed;
  }
}

TEST(PinOracle, CatchesTimeThatRunsTooFastOrTooSlowly) {
  for (const Duration elapsed : {Duration{1s + 251us}, Duration{1s - 251us}}) {
    PinOracle oracle;
    oracle.show(0, {});
    oracle.show(1e9, {ClusterTime{elapsed}, ClusterTime{elapsed}});
    oracle.settle();
    EXPECT_GT(oracle.worst_excess(), 900);
  }
}

class Check : public testing::Test {
 protected:
  static constexpr ClusterTime kPinned{1h};

  // Two sites whose counters both read 0 at the same real instant, 1 ms apart each way.
  static Evidence two_sites(const Frame& last, Duration at) {
    const LocalTime now{at};
    const Link link{2, 20, {now - 2ms, now - 1ms}, {now - 1ms, now}};
    return {last, {{10, 1, {1, now}, {}, {link}}, {20, 2, {2, now}}}, nullptr};
  }

  History empty{{.era = {1, 100, 150, 250ms}}};
};

TEST_F(Check, RefusesPinsThatMayNotOverlap) {
  const Evidence evidence = two_sites(empty.frame, 0s);
  const auto plan = [](Duration half) {
    const Span pin{kPinned - half, kPinned + half};
    return Plan{{{0, pin}, {1, pin}}};
  };
  EXPECT_TRUE(next_frame(empty, evidence, plan(501us)));
  EXPECT_FALSE(next_frame(empty, evidence, plan(499us)));
}

TEST_F(Check, RefusesAPinThatSlewsTooFast) {
  const auto first = next_frame(empty, two_sites(empty.frame, 0s), {{{0, {kPinned, kPinned}}}});
  ASSERT_TRUE(first);
  const Evidence later = two_sites(*first, 1s);
  for (const auto& [slew, allowed] :
       std::map<Duration, bool>{{149us, true}, {151us, false}, {-149us, true}, {-151us, false}}) {
    const ClusterTime time = kPinned + 1s + slew;
    EXPECT_EQ(next_frame({*first}, later, {{{0, {time, time}}}}).has_value(), allowed)
        << slew.count();
  }
}

TEST_F(Check, ASlipTakesAsMuchOffTheSlewInItsDirection) {
  const auto first = next_frame(empty, two_sites(empty.frame, 0s), {{{0, {kPinned, kPinned}}}});
  ASSERT_TRUE(first);
  const auto limit_after = [&](const Slip& slip) {
    std::vector<Report> reports = two_sites(*first, 1s).reports();
    reports[0].slip = slip;
    return allowed({*first}, {*first, reports, nullptr}, reports[0]).value_or(Limit{});
  };
  const Limit plain = limit_after({});
  const Limit slipped = limit_after({.gained_us = 100, .lost_us = 30});
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(plain.ceiling - slipped.ceiling), 100us);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(slipped.floor - plain.floor), 30us);
}

TEST_F(Check, APeersSlipSinceALinkWasMeasuredLoosensIt) {
  std::vector<Report> reports = two_sites(empty.frame, 0s).reports();
  const auto gaps = [&] {
    const Evidence evidence(empty.frame, reports, nullptr);
    return std::pair{evidence.least_gap(reports[0].at, reports[1].at).value_or(1h),
                     evidence.least_gap(reports[1].at, reports[0].at).value_or(1h)};
  };
  const auto [there, back] = gaps();
  reports[1].slip = {.gained_us = 100, .lost_us = 30};
  EXPECT_EQ(gaps(), std::pair(there - 100us, back - 30us));
}

TEST_F(Check, AChainThroughAnAbsentAnchorPaysForWhatItsSiteCouldMiss) {
  const LocalTime now{1s};
  const Link to_third{3, 30, {now, now}, {now, now}};
  const std::vector<Report> reports{{10, 1, {1, now}, {}, {to_third}},
                                    {20, 2, {2, now}, {}, {to_third}}};
  Frame last = empty.frame;
  last.rows.push_back({.site = 30, .at = {3, now}, .unseen_us = 70});
  EXPECT_EQ(Evidence(last, reports, nullptr).least_gap(reports[0].at, reports[1].at), -70us);
}

TEST_F(Check, RefusesAMessageThatArrivedBeforeItLeft) {
  Settings settings{.floors = {{"a", "b", 2ms}}};
  std::vector<Report> reports = two_sites(empty.frame, 0s).reports();
  reports[0].site = id_of("a");
  reports[0].links[0].site = reports[1].site = id_of("b");
  const Evidence evidence(empty.frame, reports, &settings);
  EXPECT_TRUE(evidence.contradictory());
  EXPECT_FALSE(next_frame(empty, evidence, {{{0, {kPinned, kPinned}}}}));
}

}  // namespace
}  // namespace sc::test
