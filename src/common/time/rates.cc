#include "common/time/rates.h"

#include <cmath>

namespace sc {

double drift_bound_ppm(uint32_t oscillator_ppm, uint32_t slew_ppm) {
  const double rho = oscillator_ppm * 1e-6;
  const double beta = slew_ppm * 1e-6;
  const double per_tick =
      ((1 + rho) * (1 + beta) / (1 - rho) - (1 - rho) * (1 - beta) / (1 + rho)) / 2;
  return std::ceil(per_tick * (1 + rho) * 1e8) / 100;
}

}  // namespace sc
