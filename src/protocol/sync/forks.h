#pragma once

// A host knows a stray by its lower count of changes. But strays may make changes of their own. So
// a server that can tell that its history has parted from the host's counts only the common ones.

#include <array>

#include "protocol/cluster/roster.h"

namespace sc {

struct Forks {
  // The changes after the `from`th were made since the servers went on by their disks in this
  // epoch.
  struct Fork {
    Epoch resumed_in = 0;
    uint64_t from = 0;

    bool operator==(const Fork&) const = default;
  };

  std::array<Fork, 3> last;  // oldest first
  Epoch forced_in = 0;       // the last `recover`, which overrules all that hosts heard before it

  // The host has had the time from a server that held `heard.changes`, by `heard.epoch`. So a
  // change of that number from a later epoch is another one.
  ChangeCount shared(const ChangeCount& own, const HighWaterMark& heard) const {
    if (forced_in > heard.epoch) return own;
    for (const auto& [resumed_in, from] : last) {
      if (resumed_in > heard.epoch && from < heard.changes)
        return {from, std::min(from, own.saved), own.epoch};
    }
    return own;
  }

  bool operator==(const Forks&) const = default;
};

}  // namespace sc
