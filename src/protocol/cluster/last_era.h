#pragma once

// What a host keeps of one scope's time over a reboot, for servers whose disks have missed it. No
// read waits for the file, so a host whose disk hangs or whose agent is stopped may have gone
// further.

#include <algorithm>
#include <cstdint>

#include "common/time/span.h"

namespace sc {

struct LastEra {
  // The file is renewed once frames or reads are so far past it. An era may wait that long for it.
  static constexpr Duration kRenewal = 30s;

  uint64_t id = 0;    // 0: none
  Duration lead{};    // of that era's time over the host's wall clock
  ClusterTime basis;  // of the host's span
  // The upper edge, which goes on rising after frames have stopped. Release 0.6.0 doesn't know it,
  // so it is not among `fields`.
  ClusterTime read;

  bool stands_for(const LastEra& later, Duration refuse) const {
    return id == later.id && abs(lead - later.lead) < refuse &&
           std::max(later.basis - basis, later.read - read) < kRenewal;
  }

  // What to store of `later`. While the host only coasts, the old frame still stands for its last
  // one, and a newer frame would lengthen the servers' wait.
  ClusterTime basis_to_store(const LastEra& later) const {
    const bool coasts = id == later.id && later.read > later.basis;
    return coasts && later.basis - basis < kRenewal ? std::min(basis, later.basis) : later.basis;
  }

  bool operator==(const LastEra&) const = default;
  void fields(auto& visit) { visit(id, lead, basis); }
  bool valid() const {
    return lead > -kLargestDuration && lead < kLargestDuration &&
           basis > ClusterTime{-kLargestDuration} && basis < ClusterTime{kLargestDuration};
  }
};

// The estimate as of `now`, or as of when it could last have been read.
inline Estimate last_readable(const Estimate& estimate, const Era& era, LocalTime now) {
  const LocalTime then = std::clamp(now, estimate.as_of, estimate.as_of + era.readable_for());
  return {then, estimate.at(then, era.rates()), estimate.basis};
}

}  // namespace sc
