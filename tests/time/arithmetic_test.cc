// The span arithmetic, against exact integers.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/time/exchange.h"

namespace sc {
namespace {

using Wide = __int128_t;
constexpr Wide kOne = 1'000'000;

struct Ratio {
  Wide over;
  Wide under;

  Ratio operator*(const Ratio& other) const { return {over * other.over, under * other.under}; }
  Wide floor_of(Duration d) const {
    const Wide product = over * d.count();
    return product / under - (product % under < 0 ? 1 : 0);
  }
  Wide ceil_of(Duration d) const { return -floor_of(-d); }
};

int64_t between(int64_t least, int64_t most) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, most + 1));
}

// Every magnitude is as likely as any other.
Duration any_length(int bits) { return Duration{between(0, int64_t{1} << between(0, bits))}; }
Duration any_duration(int bits) {
  return between(0, 1) == 0 ? any_length(bits) : -any_length(bits);
}

struct Limits {
  static uint32_t any_ppm() {
    return *rc::gen::element<int64_t>(0, 1, 100, 150, kLargestPpm, between(0, kLargestPpm));
  }

  uint32_t rho = any_ppm();
  uint32_t beta = any_ppm();
  Rates rates{rho, beta};
  Ratio slow{(kOne - rho) * (kOne - beta), kOne* kOne};
  Ratio fast{(kOne + rho) * (kOne + beta), kOne* kOne};
  Ratio short_tick{kOne, kOne + rho};
  Ratio long_tick{kOne, kOne - rho};
};

void expect_outward_and_tight(const RateRange& range, const Ratio& slow, const Ratio& fast,
                              Duration d) {
  const Wide least = std::min(slow.floor_of(d), fast.floor_of(d));
  const Wide most = std::max(slow.ceil_of(d), fast.ceil_of(d));
  const auto below = static_cast<int64_t>(least - range.least(d).count());
  const auto above = static_cast<int64_t>(range.most(d).count() - most);
  RC_ASSERT(below >= 0 && below <= 2);
  RC_ASSERT(above >= 0 && above <= 2);
}

RC_GTEST_PROP(Arithmetic, RatesRoundOutwardAndNoFurther, ()) {
  const Limits limits;
  for (int i = 0; i < 50; ++i) {
    const Duration d = any_duration(62);
    expect_outward_and_tight(limits.rates.real_per_tick, limits.short_tick, limits.long_tick, d);
    const Ratio held_slow{kOne - limits.beta, kOne};
    const Ratio held_fast{kOne + limits.beta, kOne};
    expect_outward_and_tight(limits.rates.held_per_tick, held_slow, held_fast, d);
    expect_outward_and_tight(limits.rates.cluster_per_real, limits.slow, limits.fast, d);
    expect_outward_and_tight(limits.rates.cluster_per_tick, limits.slow * limits.short_tick,
                             limits.fast * limits.long_tick, d);
  }
}

RC_GTEST_PROP(Arithmetic, ASpanGrowsNoFasterThanTheDriftBound, ()) {
  const Limits limits;
  const Duration real = any_length(42);
  const Duration ticks{Ratio{kOne + limits.rho, kOne}.floor_of(real)};
  const Span span = aged({}, ticks, ticks, limits.rates);
  const double bound =
      drift_bound_ppm(limits.rho, limits.beta) * 1e-6 * static_cast<double>(real.count());
  RC_ASSERT(static_cast<double>(span.half_width().count()) <= bound + 3);
}

RC_GTEST_PROP(Arithmetic, CenterAndHalfWidthCoverTheSpan, ()) {
  const ClusterTime earliest{any_duration(61)};
  const Span span{earliest, earliest + any_length(60)};
  RC_ASSERT(span.center() - span.half_width() <= span.earliest);
  RC_ASSERT(span.center() + span.half_width() >= span.latest);
  RC_ASSERT(2 * span.half_width() <= span.latest - span.earliest + 1ns);
}

// Two nodes and cluster time, each at one end of its range of rates. Real times are multiples of
// 10^12 ns, so that every true value is an exact integer.
RC_GTEST_PROP(Arithmetic, AnExchangeContainsTheTruth, ()) {
  const Limits limits;
  const auto any_oscillator = [&] {
    return Ratio{kOne + (between(0, 1) == 0 ? limits.rho : -Wide{limits.rho}), kOne};
  };
  const Ratio asker = any_oscillator();
  const Ratio server = any_oscillator();
  const Ratio cluster = between(0, 1) == 0 ? limits.slow : limits.fast;
  const auto step = [] { return 1000s * between(0, 2); };
  const auto truth = [&](Duration real) { return ClusterTime{Duration{cluster.floor_of(real)}}; };
  const auto ticks = [](const Ratio& rate, Duration real) {
    return LocalTime{Duration{rate.floor_of(real)}};
  };

  const Duration floor = step();
  const Duration known = step() - 1000s;
  const Duration sent = step();
  const Duration arrived = sent + floor + step();
  const Duration replied = arrived + step();
  const Duration received = replied + floor + step();
  const Duration later = received + step();

  const Estimate own{ticks(server, known), {truth(known), truth(known)}};
  const Answer told = answer(own, ticks(server, arrived), ticks(server, replied), limits.rates);
  const Estimate learned =
      learn(told, ticks(asker, sent), ticks(asker, received), floor, limits.rates);
  for (const Duration real : {received, later}) {
    const Span span = learned.at(ticks(asker, real), limits.rates);
    RC_ASSERT(span.earliest <= truth(real) && truth(real) <= span.latest);
  }
}

Estimate any_estimate() {
  const ClusterTime earliest{any_duration(30)};
  return {LocalTime{any_duration(40)},
          {earliest, earliest + any_length(30)},
          ClusterTime{any_duration(30)}};
}

RC_GTEST_PROP(Arithmetic, NarrowingKeepsTheBestEdgesAndTheirBasis, ()) {
  const Limits limits;
  const Estimate held = any_estimate();
  const Estimate news = any_estimate();
  const Estimate both = narrowed(held, news, limits.rates);
  const Span a = held.at(both.as_of, limits.rates);
  const Span b = news.at(both.as_of, limits.rates);
  RC_ASSERT(both.as_of == std::max(held.as_of, news.as_of));
  RC_ASSERT(both.span.earliest == std::max(a.earliest, b.earliest));
  RC_ASSERT(both.span.latest == std::min(a.latest, b.latest));
  // Each edge must come from an estimate whose basis is covered, and no basis is made up.
  const bool covers_held = both.basis >= held.basis;
  const bool covers_news = both.basis >= news.basis;
  for (const auto edge : {&Span::earliest, &Span::latest})
    RC_ASSERT((covers_held && both.span.*edge == a.*edge) ||
              (covers_news && both.span.*edge == b.*edge));
  RC_ASSERT(both.basis == held.basis || both.basis == news.basis);
}

// Random spans seldom nest or share an edge. A basis that is too high costs a site its quick
// return.
TEST(Arithmetic, NarrowingTakesTheBasisOfExactlyTheEstimatesThatItNeeds) {
  const auto at = [](int ns) { return ClusterTime{Duration{ns}}; };
  for (const int basis : {4, 6}) {
    for (int edges = 0; edges < 9; ++edges) {
      const int lower = edges / 3 - 1;  // how much better the news is
      const int upper = edges % 3 - 1;
      const Estimate held{{}, {at(10), at(20)}, at(5)};
      const Estimate news{{}, {at(10 + lower), at(20 - upper)}, at(basis)};
      int expected = std::max(basis, 5);
      if (lower <= 0 && upper <= 0) expected = 5;
      if (lower >= 0 && upper >= 0) expected = basis;
      EXPECT_EQ(narrowed(held, news, Rates{}).basis, at(expected)) << lower << " " << upper;
    }
  }
}

TEST(Arithmetic, ASpanIsCarriedOverJumpsUntilItIsOfNoUse) {
  const Parting jump{{1, LocalTime{1s}}, {2, LocalTime{9s}}, 0s, 200 * 24h};
  std::optional held = Estimate{LocalTime{}, {ClusterTime{5s}, ClusterTime{6s}}, ClusterTime{3s}};
  EXPECT_EQ(carried(*held, jump, Rates{0, 0}).value_or(Estimate{}).span.earliest, ClusterTime{6s});
  int jumps = 0;
  for (; held && jumps < 1000; ++jumps) held = carried(*held, jump, Rates{100, 150});
  EXPECT_EQ(jumps, 4);
}

RC_GTEST_PROP(Arithmetic, OutvotingGivesTheSecondBestEdges, ()) {
  const Limits limits;
  const LocalTime now{any_duration(40)};
  std::vector<Estimate> sources(between(2, 6));
  std::vector<ClusterTime> lower;
  std::vector<ClusterTime> upper;
  for (Estimate& source : sources) {
    source = any_estimate();
    lower.push_back(source.at(now, limits.rates).earliest);
    upper.push_back(source.at(now, limits.rates).latest);
  }
  std::ranges::sort(lower, std::greater{});
  std::ranges::sort(upper);
  RC_ASSERT(outvoted(sources, now, limits.rates).span == (Span{lower[1], upper[1]}));
}

}  // namespace
}  // namespace sc
