#pragma once

// A value told as its differences from another, which the receiver already has.

#include <optional>

#include "common/base/bytes.h"

namespace sc {

Bytes make_delta(ByteView base, ByteView wanted);
// Nothing if it is malformed, or would give more than `most` bytes.
std::optional<Bytes> apply_delta(ByteView base, ByteView delta, size_t most);

}  // namespace sc
