#pragma once

// Applications read delayed time: T'(t) = T(t - kDelay) + kDelay. It has the rate limits of T, so
// the same order holds, and everything inside the protocol stays in T.
//
// A span of T is narrowest at its sync, and widens until the next. The span of T' that it gives is
// narrowest kDelay later, so between two syncs it is at most half as far from its best.

#include "common/time/span.h"

namespace sc {

// In real time. All nodes must agree on it, for good. It suits the default poll of 200 ms.
inline constexpr Duration kDelay = 140ms;

// Two edges of T, each as it was some ticks before a slot's instant, and what it takes to work out
// T' from them.
struct Undelayed {
  Span edges;
  Duration earliest_age{};
  Duration latest_age{};
  RateRange real_per_tick;
  RateRange cluster_per_real;

  Undelayed() = default;
  Undelayed(const Span& of_t, const Rates& rates)
      : edges(of_t), real_per_tick(rates.real_per_tick), cluster_per_real(rates.cluster_per_real) {}

  // T', once the counter has advanced by between `least` and `most`. Until kDelay has passed, this
  // goes back in time from an edge, which the rate limits allow just as well.
  Span delayed(Duration least, Duration most) const {
    const Duration shortest = real_per_tick.least(earliest_age + least) - kDelay;
    const Duration longest = real_per_tick.most(latest_age + most) - kDelay;
    return {edges.earliest + kDelay + cluster_per_real.least(shortest),
            edges.latest + kDelay + cluster_per_real.most(longest)};
  }
  // The most by which an edge of T' is better than that of T from which it comes.
  Duration gain() const { return std::max(cluster_per_real.most(kDelay) - kDelay, 0ns); }
  // Whether an edge of this age has stopped narrowing.
  bool spent(Duration age) const { return real_per_tick.least(age) >= kDelay; }
};

// T', at the instant at which `of_t` held.
inline Span delayed(const Span& of_t, const Rates& rates) {
  return Undelayed(of_t, rates).delayed(0ns, 0ns);
}

}  // namespace sc
