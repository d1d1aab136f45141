#pragma once

// A cold host must hear from its seeds before it takes any time, since one of them may expose its
// servers as strays. A crowd that asked them all would swamp them. So the host lists its seeds in
// its request for a directory, and the server reports which of them could tell it nothing new. That
// counts only if they showed it after the host began to ask, so the report comes with its age.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/base/random.h"
#include "common/wire/address.h"

namespace sc {

// A host asks any further seeds itself.
inline constexpr size_t kMostSeedHashes = 64;

// Stands for an address in a request, which has no room for many.
using SeedHash = uint64_t;

inline SeedHash hash_of(const Address& address) {
  const __uint128_t ip = address.ip_bits();
  const uint64_t high = Random{Random{address.port}() ^ static_cast<uint64_t>(ip >> 64U)}();
  return Random{high ^ static_cast<uint64_t>(ip)}();
}

// Of the first kMostSeedHashes.
inline std::vector<SeedHash> hashes_of(std::span<const Address> seeds) {
  std::vector<SeedHash> hashes;
  for (size_t n = 0; n < std::min(seeds.size(), kMostSeedHashes); ++n)
    hashes.push_back(hash_of(seeds[n]));
  return hashes;
}

inline uint64_t digest_of(std::span<const SeedHash> list) {
  uint64_t digest = 0;
  for (const SeedHash hash : list) digest = Random{digest ^ hash}();
  return digest;
}

struct SeedReport {
  // The length and the digest of the list that this answers. The host's seeds may have changed.
  uint8_t count = 0;
  uint64_t digest = 0;
  // These have a bit for each place in that list.
  uint64_t members = 0;    // the address is that of a member of the server's roster
  uint64_t following = 0;  // and that member answers the server's own steerer
  // All of those have done so within this time. Absent if the server can't tell.
  std::optional<uint16_t> age_ms;

  bool answers(std::span<const SeedHash> list) const {
    return count <= list.size() && digest == digest_of(list.first(count));
  }

  bool operator==(const SeedReport&) const = default;
  // The age came later, and Directory sends it.
  void fields(auto& visit) { visit(count, digest, members, following); }
};

}  // namespace sc
