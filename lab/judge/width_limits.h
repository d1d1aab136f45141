#pragma once

#include "judge/timeline.h"

namespace sc::lab {

// Lists each of the scenario's [[limit]] tables with the second that came closest to it, and adds a
// failure for each that was broken. The timelines must be closed.
void check_width_limits(const Scenario& scenario, const PerScope<Timeline>& timelines,
                        Report& report);

}  // namespace sc::lab
