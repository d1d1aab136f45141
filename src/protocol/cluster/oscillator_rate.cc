#include "protocol/cluster/oscillator_rate.h"

#include <fmt/format.h>

namespace sc {

std::string rate_text(const PpmRange& rate) {
  if (!rate.measured()) return "-";
  if (rate.on_scale()) {
    // In tenths, and still covering the range.
    const double center = std::round(10 * rate.center());
    const double reach = std::max(center - 10 * rate.least(), 10 * rate.most() - center);
    return fmt::format("{:+.1f} ±{:.1f} ppm", center / 10, std::ceil(reach) / 10);
  }
  if (rate.least() > 0) return fmt::format("over {:+.0f} ppm", std::floor(rate.least()));
  return rate.most() < 0 ? fmt::format("under {:+.0f} ppm", std::ceil(rate.most())) : "-";
}

std::string out_of_bound_text(std::string_view machine, const OscillatorRate& rate) {
  return fmt::format(
      "the oscillator of {} is outside oscillator_ppm, so its spans can be wrong: it runs at {} "
      "against the servers'; mend or replace that machine",
      machine, rate_text(rate.to_servers));
}

}  // namespace sc
