#pragma once

// Which scenarios play their sites in parallel. Each site then draws its own random numbers, so the
// run is another than on one lane. That is why the choice rests on the scenario alone.

#include <optional>
#include <string_view>

#include "scenario/scenario.h"
#include "sim/lane_pool.h"

namespace sc::lab {

// What keeps a scenario on one lane, though it asks for more or is large enough for them.
std::optional<std::string_view> bar_to_parallel(const Scenario& scenario);
// Empty if the scenario plays on one lane.
Lookahead lookahead_of(const Scenario& scenario);

}  // namespace sc::lab
