#pragma once

// A directory names the servers of a host's scopes by a digest, which is the sum of a share for
// each. So the difference of two digests can show which servers have left.

#include <cstdint>
#include <span>

#include "common/base/random.h"
#include "protocol/cluster/roster.h"

namespace sc {

inline uint32_t share_in_digest(ServerId server) { return static_cast<uint32_t>(Random{server}()); }

// Whether that is the digest of at most so many of these servers, none of which is `stays`.
// NOLINTNEXTLINE(misc-no-recursion): it goes `most` deep
inline bool is_digest_of_others(uint32_t digest, std::span<const ServerId> servers, ServerId stays,
                                int most) {
  if (digest == 0) return true;
  for (size_t n = 0; most > 0 && n < servers.size(); ++n) {
    if (servers[n] != stays && is_digest_of_others(digest - share_in_digest(servers[n]),
                                                   servers.subspan(n + 1), stays, most - 1))
      return true;
  }
  return false;
}

}  // namespace sc
