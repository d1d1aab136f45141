#pragma once

// How ticks, real time and cluster time bound each other. Integers only, always rounded outward.

#include <cstdint>

#include "common/base/check.h"
#include "common/time/units.h"

namespace sc {

// Multiplies a duration by a factor near one, with no division.
class Scale {
 public:
  constexpr Scale() = default;
  // The factor numerator / denominator, which must lie between 0.9 and 1.1.
  Scale(__int128_t numerator, __int128_t denominator) {
    const __int128_t scaled = (numerator - denominator) * (__int128_t{1} << 64);
    excess_ = static_cast<int64_t>(scaled / denominator - (scaled % denominator < 0 ? 1 : 0));
  }

  // Never above the exact product, and at most 3 ns below it.
  Duration down(Duration d) const {
    const int64_t excess = d.count() < 0 ? excess_ + 1 : excess_;
    return d + Duration{static_cast<int64_t>((__int128_t{d.count()} * excess) >> 64)};
  }
  // Never below the exact product, and at most 3 ns above it.
  Duration up(Duration d) const { return -down(-d); }

 private:
  int64_t excess_ = 0;  // floor((factor - 1) * 2^64)
};

// A quantity that advances at some rate between two limits, per unit of another.
struct RateRange {
  Scale slow;
  Scale fast;

  // Bounds on the signed advance over a signed `d`.
  Duration least(Duration d) const { return d.count() >= 0 ? slow.down(d) : fast.down(d); }
  Duration most(Duration d) const { return -least(-d); }
};

inline constexpr uint32_t kLargestPpm = 10'000;

// With rho = oscillator_ppm and beta = slew_ppm.
struct Rates {
  Rates() = default;
  // Both at most kLargestPpm. Inline, so that a caller pays only for the divisions that it uses.
  [[gnu::always_inline]] Rates(uint32_t oscillator_ppm, uint32_t slew_ppm) {
    constexpr __int128_t kOne = 1'000'000;
    check(oscillator_ppm <= kLargestPpm && slew_ppm <= kLargestPpm, "rates are in range");
    const __int128_t under = kOne - oscillator_ppm;
    const __int128_t over = kOne + oscillator_ppm;
    const __int128_t slow = under * (kOne - slew_ppm);
    const __int128_t fast = over * (kOne + slew_ppm);
    real_per_tick = {{kOne, over}, {kOne, under}};
    cluster_per_real = {{slow, kOne * kOne}, {fast, kOne * kOne}};
    real_per_cluster = {{kOne * kOne, fast}, {kOne * kOne, slow}};
    cluster_per_tick = {{slow, kOne * over}, {fast, kOne * under}};
    held_per_tick = {{kOne - slew_ppm, kOne}, {kOne + slew_ppm, kOne}};
    held_per_real = {{over * (kOne - slew_ppm), kOne * kOne},
                     {under * (kOne + slew_ppm), kOne * kOne}};
  }

  // How far two sound counters can part while one of them advances by `ticks`.
  Duration parting(Duration ticks) const {
    return real_per_tick.most(ticks) - real_per_tick.least(ticks);
  }

  RateRange real_per_tick;     // 1/(1+rho) to 1/(1-rho)
  RateRange cluster_per_real;  // SLOW = (1-rho)(1-beta) to FAST = (1+rho)(1+beta)
  RateRange real_per_cluster;  // the inverse of that
  RateRange cluster_per_tick;  // the product of the first two: spans widen by this
  RateRange held_per_tick;     // 1-beta to 1+beta: the edges of a pin while it holds
  RateRange held_per_real;     // the fastest that such a lower edge runs, to the slowest upper one
};

// How fast the half-width of a span grows per second of real time at most, in ppm, rounded up.
double drift_bound_ppm(uint32_t oscillator_ppm, uint32_t slew_ppm);

}  // namespace sc
