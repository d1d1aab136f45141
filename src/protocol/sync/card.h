#pragma once

// What a host tells its servers about itself, for `spanclock hosts`. It rides on an ordinary
// request, and has no bearing on any answer. Only the host key vouches for it.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "common/time/span.h"
#include "common/wire/codec.h"
#include "protocol/cluster/oscillator_rate.h"
#include "protocol/cluster/roster.h"

namespace sc {

// A host sends its card to each server that it asks, at least once in this long.
inline constexpr Duration kCardPeriod = 4s;
// A card says for so long that the host's clocks have jumped. Servers say so for as long again
// after the last card of that agent.
inline constexpr Duration kDoubtfulFor = 15min;

// Servers take a host to widen from its last card on. So one that is near its `limit`
// sends the next when half of its room is used up.
inline Duration card_period(Duration half_width, double drift_ppm,
                            Duration limit = kPromisedHalfWidth) {
  if (half_width >= limit) return kCardPeriod;
  const auto room = (limit - half_width) * 1e6 / std::max(drift_ppm, 1.0);
  return std::clamp<Duration>(std::chrono::floor<Duration>(room / 2), kCardPeriod / 16,
                              kCardPeriod);
}

struct HostCard {
  uint64_t id = 0;   // the same after a restart of the agent or the machine
  std::string name;  // any bytes
  std::string site;
  std::string version;      // of the agent
  uint32_t newest_key = 0;  // the highest generation that it accepts
  uint32_t poll_ms = 0;     // between its rounds
  bool syncing = false;     // and has a span in each of its scopes
  bool wide = false;        // not under the expected half-width, in some scope
  bool doubtful = false;    // its clocks have lately jumped
  uint16_t run = 0;         // drawn at each start of the agent, and never 0
  uint32_t serial = 0;      // rises with each card of a run, from 1
  // In its widest scope. Absent if reads are refused.
  std::optional<Duration> half_width;
  ServerId missed = 0;  // one that doesn't answer it, if that leaves it none to spare
  // What `half_width` has grown to when the first of its scopes reaches its expected half-width.
  Duration expected{};          // 0: kPromisedHalfWidth
  bool bad_oscillator = false;  // it is out of bound
  // A goodbye: the agent is being stopped on purpose. The host's programs may still read.
  bool leaving = false;

  static constexpr size_t kLongestVersion = 15;

  // What `half_width` should stay under.
  Duration limit() const { return expected > 0ns ? expected : kPromisedHalfWidth; }

  bool operator==(const HostCard&) const = default;
  void fields(auto& visit) {
    visit(id, name, site, version, newest_key, poll_ms, syncing, wide, doubtful,
          later(run, serial, half_width, missed, expected, bad_oscillator, leaving));
  }
  bool valid() const {
    return name.size() <= kLongestName && site.size() <= kLongestName &&
           version.size() <= kLongestVersion && half_width.value_or(0ns) >= 0ns &&
           half_width <= kLargestDuration / 2;
  }
};

// A host whose last card showed a readable span, and whose next is overdue.
struct SilentReader {
  Address from;
  Duration silent_for{};  // at least
};

// A card with the facts of the request that carried it.
struct Sighting {
  HostCard card;
  SiteId site = 0;
  uint32_t key = 0;                    // the generation that signed the request
  std::optional<Duration> half_width;  // in its widest scope; absent: reads are refused
  Address from;                        // set by whoever has the socket
  double drift_ppm = 0;                // of the half-width, while the host doesn't sync
  bool undated = false;  // it shows no span of the server's era, so it may be of any age
  HostRate rate;
};

}  // namespace sc
