#pragma once

#include <atomic>

#include "platform/config/key_files.h"
#include "tools/fleet/table.h"

namespace sc::test {

// A healthy host of site "a", for a server of version 1.10.0 with `keys`. Each call gives a
// later card.
inline Sighting sighting(const std::string& name, const ServerKeys& keys,
                         Duration half_width = 1ms) {
  static std::atomic<uint32_t> cards = 0;
  const uint32_t key = keys.host_master.front().generation;
  return {{.id = id_of(name),
           .name = name,
           .site = "a",
           .version = "1.10.0",
           .newest_key = key,
           .poll_ms = 1000,
           .syncing = true,
           .run = 1,
           .serial = ++cards},
          id_of("a"),
          key,
          half_width};
}

inline Sighting goodbye(const std::string& name, const ServerKeys& keys) {
  Sighting last = sighting(name, keys);
  last.card.leaving = true;
  return last;
}

}  // namespace sc::test
