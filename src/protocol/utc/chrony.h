#pragma once

// chronyd's tracking request and its reply, as `chronyc tracking` uses them over UDP.

#include <array>

#include "common/base/bytes.h"
#include "protocol/utc/reference.h"

namespace sc {

// chronyd answers no request that is shorter than the reply.
using TrackingRequest = std::array<uint8_t, 104>;
TrackingRequest tracking_request(uint32_t sequence);

// ReferenceState::silent if this is no answer to that request.
tl::expected<Tracking, ReferenceState> parse_tracking(ByteView reply, uint32_t sequence);

}  // namespace sc
