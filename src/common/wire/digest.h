#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace sc {

using Digest = uint64_t;

// Never 0. It guards against accidents alone.
Digest digest_of(ByteView bytes);

}  // namespace sc
