#pragma once

// Says why a server has no fresh time to give, how long that lasts, and what can be done.

#include <optional>

#include "protocol/cluster/outage.h"
#include "protocol/quorum/quorum.h"

namespace sc {

// `era_wait` is that after the newest frame.
Outage outage_of(const Quorum& quorum, Duration era_wait);

// Nothing where the quorum has the better account.
std::optional<Wait> wait_in(const Outage& outage, const Quorum& quorum);

}  // namespace sc
