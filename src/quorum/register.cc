#include "quorum/register.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/planted.h"

namespace sc::quorum {

Digest digest_of(ByteView bytes) {
  // This guards against accidents alone, so the key is no secret.
  constexpr std::array<uint8_t, crypto_shorthash_KEYBYTES> kKey{};
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), kKey.data());
  return std::max<Digest>(std::bit_cast<Digest>(hash), 1);
}

bool Head::refutes(const Head& other) const {
  return other.position > position && lineage.prevails(other.lineage) && !planted("stray-believed");
}

}  // namespace sc::quorum
