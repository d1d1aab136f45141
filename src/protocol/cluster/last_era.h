#pragma once

#include <cstdint>

#include "common/time/units.h"

namespace sc {

// What a host keeps of the cluster's time over a reboot, for servers whose disks have missed it.
struct LastEra {
  uint64_t id = 0;  // 0: none
  Duration lead{};  // of that era's time over the host's wall clock

  bool operator==(const LastEra&) const = default;
  void fields(auto& visit) { visit(id, lead); }
  bool valid() const { return lead > -kLargestDuration && lead < kLargestDuration; }
};

}  // namespace sc
