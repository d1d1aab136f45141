#pragma once

// LZ77 for frames and reports. Those repeat ids, and the upper bytes of times, so matches are short
// and near. Each step is:
//
//   1 byte       how many literals follow (high four bits), and the length of the match
//   literals
//   1 or 2       if there is a match, how far back it begins; the top bit says that it takes two

#include <optional>

#include "common/base/bytes.h"

namespace sc {

Bytes compress(ByteView plain);
// Nothing if it is malformed, or would give more than `most` bytes.
std::optional<Bytes> decompress(ByteView compressed, size_t most);

}  // namespace sc
