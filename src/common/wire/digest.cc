#include "common/wire/digest.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <bit>

namespace sc {

Digest digest_of(ByteView bytes) {
  constexpr std::array<uint8_t, crypto_shorthash_KEYBYTES> kKey{};
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), kKey.data());
  return std::max<Digest>(std::bit_cast<Digest>(hash), 1);
}

}  // namespace sc
