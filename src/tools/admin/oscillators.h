#pragma once

// Oscillators' rates, as `why`, `hosts` and `status` show them.

#include <string>
#include <vector>

#include "tools/admin/status_json.h"
#include "tools/admin/view.h"
#include "tools/fleet/census.h"

namespace sc {

// `ppm` and `uncertainty_ppm`, or null.
Json rate_json(const PpmRange& rate);
Json oscillator_json(const OscillatorRate& rate);

// One for each server that is out of bound.
std::vector<std::string> oscillator_warnings(const ClusterView& view);

// Every oscillator against the servers' wall clocks.
FleetRates fleet_rates(const ClusterView& view, const Census& census);
// Empty if none is measured.
std::string fleet_rates_text(const ClusterView& view, const Census& census);
Json fleet_rates_json(const ClusterView& view, const Census& census);

}  // namespace sc
