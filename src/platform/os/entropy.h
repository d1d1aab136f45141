#pragma once

// Randomness from the kernel, fit for keys.

#include <cstdint>
#include <span>

namespace sc {

void fill_random(std::span<uint8_t> bytes);
uint64_t random_u64();

}  // namespace sc
