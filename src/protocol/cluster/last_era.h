#pragma once

#include <cstdint>

#include "common/time/units.h"

namespace sc {

// What a host keeps of the cluster's time over a reboot, for servers whose disks have missed it.
struct LastEra {
  static constexpr Duration kRenewal = 30s;  // an era after a restore may wait so much longer

  uint64_t id = 0;    // 0: none
  Duration lead{};    // of that era's time over the host's wall clock
  ClusterTime basis;  // of its span. It has had no frame that is over kRenewal later

  bool stands_for(const LastEra& later, Duration refuse) const {
    return id == later.id && abs(lead - later.lead) < refuse && later.basis - basis < kRenewal;
  }

  bool operator==(const LastEra&) const = default;
  void fields(auto& visit) { visit(id, lead, basis); }
  bool valid() const {
    return lead > -kLargestDuration && lead < kLargestDuration &&
           basis > ClusterTime{-kLargestDuration} && basis < ClusterTime{kLargestDuration};
  }
};

}  // namespace sc
