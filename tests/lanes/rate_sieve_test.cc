#include "sim/rate_sieve.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sc::lab {
namespace {

constexpr size_t kLanes = 3;
constexpr size_t kSpans = 60;

bool conflict_among(std::vector<ServedSpan> spans) {
  std::ranges::stable_sort(spans, {}, &ServedSpan::at);
  PerScope<RateCheck> checks;
  return std::ranges::any_of(spans, [&](const ServedSpan& one) {
    return checks[one.timescale.scope]
        .add(one.timescale.era, one.at, one.span, one.node, false, one.lineage)
        .has_value();
  });
}

// Spans around a time that is off by a little, so that a conflict is rare and mostly has one pair.
ServedSpan draw_span(Random& random, RealTime at) {
  const Timescale timescale{
      .era = {.id = 1 + random.below(2), .oscillator_ppm = 100, .slew_ppm = 50},
      .scope = random.below(2) == 0 ? Scope::cluster : Scope::site};
  const Duration apart = (timescale.era.id + 2 * static_cast<uint64_t>(timescale.scope)) * 1s;
  const ClusterTime center{at + apart + random.below(2000) * 1ns};
  return {.at = at,
          .timescale = timescale,
          .span = Span{center, center}.padded(random.below(15'000) * 1ns)};
}

// These leases lapse within the run, and later spans may then part from them.
ServedSpan draw_with_lease(Random& random, RealTime at) {
  ServedSpan drawn = draw_span(random, at);
  if (drawn.timescale.scope == Scope::cluster) return drawn;
  if (at > 300us) drawn.lineage.unbroken_since = ClusterTime{1h};
  if (random.below(2) == 0) drawn.lineage.expiry = drawn.span.latest + random.below(100) * 1us;
  return drawn;
}

TEST(RateSieve, WhatItKeepsConflictsExactlyIfAllSpansDo) {
  Random random(1);
  size_t conflicts = 0;
  constexpr size_t kRounds = 5000;
  for (size_t round = 0; round < kRounds; ++round) {
    std::array<RateSieve, kLanes> sieves;
    std::vector<ServedSpan> all;
    for (size_t n = 0; n < kSpans; ++n)
      sieves.at(random.below(kLanes)).add(all.emplace_back(draw_with_lease(random, n * 10us)));
    std::vector<ServedSpan> kept;
    for (RateSieve& sieve : sieves) sieve.take(kept);
    ASSERT_EQ(conflict_among(kept), conflict_among(all)) << round;
    conflicts += conflict_among(all) ? 1 : 0;
  }
  EXPECT_GT(conflicts, kRounds / 10);
  EXPECT_LT(conflicts, kRounds * 9 / 10);
}

TEST(RateSieve, AResumeBelowALeasedSpanThatTightenedNothingIsStillAConflict) {
  const auto served = [](RealTime at, Duration error, Duration half_width, const Lineage& lineage) {
    const ClusterTime center{at + error};
    return ServedSpan{.at = at,
                      .timescale = {.era = {.id = 1, .oscillator_ppm = 100, .slew_ppm = 150},
                                    .scope = Scope::site},
                      .span = Span{center, center}.padded(half_width),
                      .lineage = lineage};
  };
  const Lineage leased{.expiry = ClusterTime{10s}};
  for (const Duration resumed : {4s, 6s}) {
    RateSieve sieve;
    sieve.add(served(0s, 0s, 1us, leased));
    sieve.add(served(5s, 0s, 100ms, leased));
    sieve.add(served(20s, 1s, 1us, {.unbroken_since = ClusterTime{resumed}}));
    std::vector<ServedSpan> kept;
    sieve.take(kept);
    EXPECT_EQ(conflict_among(kept), resumed < 5s);
  }
}

TEST(RateSieve, KeepsFewOfManySpans) {
  Random random(1);
  RateSieve sieve;
  for (size_t n = 0; n < 10'000; ++n) sieve.add(draw_span(random, n * 1us));
  std::vector<ServedSpan> kept;
  sieve.take(kept);
  EXPECT_LT(kept.size(), 1000U);
}

}  // namespace
}  // namespace sc::lab
