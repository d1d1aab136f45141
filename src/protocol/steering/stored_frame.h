#pragma once

// A frame as the register and the disks hold it.

#include <optional>

#include "common/base/bytes.h"
#include "protocol/steering/frame.h"

namespace sc {

Bytes payload_of(const Frame& frame);
// An empty payload gives a frame with no era. Nothing, if it can't be decoded.
std::optional<Frame> frame_in(ByteView payload);

}  // namespace sc
