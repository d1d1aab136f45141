#pragma once

#include <string>

#include "tools/fleet/census.h"
#include "tools/monitor/monitor.h"

namespace sc {

// `age` is the time since the control thread took the snapshot.
std::string server_metrics(const ServerSnapshot& snapshot, Duration age,
                           const Census* census = nullptr);

}  // namespace sc
