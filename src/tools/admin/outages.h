#pragma once

// The two durations that the refusal limit sets. A lower limit shortens both.

#include <string>

#include "protocol/cluster/roster.h"

namespace sc {

// For how long a host that can't sync goes on reading, from a span of no width.
Duration holdover(const Settings& settings);

std::string holdover_text(const Settings& settings);
// For how long reads fail once every machine has lost the time, if no operator acts.
std::string era_wait_text(const Settings& settings);

}  // namespace sc
