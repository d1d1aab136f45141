#pragma once

// Which history the next frame continues, and which frames may be missing from it.

#include <vector>

#include "protocol/quorum/quorum.h"
#include "protocol/steering/messages.h"
#include "protocol/steering/rule.h"

namespace sc {

// For one round of reports. Its era is 0 if no server knows of one.
History history_of(const Frame& last, const std::vector<ProbeReply>& replies, const Quorum& quorum);

}  // namespace sc
