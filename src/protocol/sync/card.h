#pragma once

// What a host tells its servers about itself, for `spanclock hosts`. It rides on an ordinary
// request, and has no bearing on any answer. Only the host key vouches for it.

#include <cstdint>
#include <optional>
#include <string>

#include "common/wire/codec.h"
#include "protocol/cluster/roster.h"

namespace sc {

// A host sends its card to each server that it asks, once in this long.
inline constexpr Duration kCardPeriod = 4s;

struct HostCard {
  uint64_t id = 0;   // the same after a restart of the agent or the machine
  std::string name;  // any bytes
  std::string site;
  std::string version;      // of the agent
  uint32_t newest_key = 0;  // the highest generation that it accepts
  uint32_t poll_ms = 0;     // between its rounds
  bool syncing = false;     // and has a span in each of its scopes
  bool wide = false;        // not under the promised half-width
  bool doubtful = false;    // its clocks have lately jumped
  uint16_t run = 0;         // drawn at each start of the agent; 0: an older one

  static constexpr size_t kLongestVersion = 15;

  bool operator==(const HostCard&) const = default;
  void fields(auto& visit) {
    visit(id, name, site, version, newest_key, poll_ms, syncing, wide, doubtful, later(run));
  }
  bool valid() const {
    return name.size() <= kLongestName && site.size() <= kLongestName &&
           version.size() <= kLongestVersion;
  }
};

// A card with the facts of the request that carried it.
struct Sighting {
  HostCard card;
  SiteId site = 0;
  uint32_t key = 0;                    // the generation that signed the request
  std::optional<Duration> half_width;  // in its widest scope; absent: reads are refused
  Address from;                        // set by whoever has the socket
};

}  // namespace sc
