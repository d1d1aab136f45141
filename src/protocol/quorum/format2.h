#pragma once

// Reads the disk of release 0.1.0. The payload passes through as it is.

#include <optional>

#include "protocol/quorum/records.h"

namespace sc::quorum {

inline constexpr uint32_t kFormat2 = 2;

std::optional<DiskRecord> disk_of_format2(ByteView body);

}  // namespace sc::quorum
