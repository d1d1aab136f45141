#include "common/time/rates.h"

#include <cmath>

#include "common/base/check.h"

namespace sc {
namespace {
constexpr __int128_t kOne = 1'000'000;
}

Scale::Scale(__int128_t numerator, __int128_t denominator) {
  const __int128_t scaled = (numerator - denominator) * (__int128_t{1} << 64);
  excess_ = static_cast<int64_t>(scaled / denominator - (scaled % denominator < 0 ? 1 : 0));
}

Rates::Rates(uint32_t oscillator_ppm, uint32_t slew_ppm) {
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

double drift_bound_ppm(uint32_t oscillator_ppm, uint32_t slew_ppm) {
  const double rho = oscillator_ppm * 1e-6;
  const double beta = slew_ppm * 1e-6;
  const double per_tick =
      ((1 + rho) * (1 + beta) / (1 - rho) - (1 - rho) * (1 - beta) / (1 + rho)) / 2;
  return std::ceil(per_tick * (1 + rho) * 1e8) / 100;
}

}  // namespace sc
