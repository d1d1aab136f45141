#include "sim/digest.h"

#include <fmt/format.h>

namespace sc::lab {

Digest::Digest() { crypto_generichash_init(&state_, nullptr, 0, crypto_generichash_BYTES_MIN); }

std::string Digest::hex() const {
  crypto_generichash_state ended = state_;
  std::array<uint8_t, crypto_generichash_BYTES_MIN> sum{};
  crypto_generichash_final(&ended, sum.data(), sum.size());
  return fmt::format("{:02x}", fmt::join(sum, ""));
}

}  // namespace sc::lab
