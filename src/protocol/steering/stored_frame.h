#pragma once

// A frame as the register and the disks hold it.

#include <optional>

#include "common/base/bytes.h"
#include "protocol/steering/frame.h"

namespace sc {

// When a majority must have a payload, or a later one, on disk.
enum class Durability : uint8_t {
  none,
  soon,  // while proposals go on
  before_commit,
};

Bytes payload_of(const Frame& frame);
// An empty payload gives a frame with no era. Nothing, if it can't be decoded.
std::optional<Frame> frame_in(ByteView payload);

}  // namespace sc
