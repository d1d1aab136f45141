#include "tools/admin/outages.h"

#include <fmt/format.h>

#include "protocol/recovery/decision.h"
#include "protocol/recovery/saved_horizon.h"
#include "tools/admin/text.h"

namespace sc {

Duration holdover(const Settings& settings) {
  return std::chrono::floor<Duration>(settings.refuse * 1e6 /
                                      drift_bound_ppm(settings.oscillator_ppm, settings.slew_ppm));
}

std::string holdover_text(const Settings& settings) {
  return duration_text(holdover(settings)) + " of reads on a host that can't sync";
}

std::string era_wait_text(const Settings& settings) {
  const Duration least = least_wait_for_era(settings);
  return fmt::format("{} to {} without reads after a power cut everywhere", duration_text(least),
                     duration_text(least + SavedHorizon::kAhead));
}

}  // namespace sc
