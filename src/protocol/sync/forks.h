#pragma once

// Where a server's history has branched. A host knows a stray by its lower count of changes, but
// strays may make changes of their own. So directories carry the history. And a server that can
// tell by itself that it has parted from the host's counts only the common changes, which is all
// that protects hosts of 0.7.0 and before.

#include <vector>

#include "protocol/cluster/change_history.h"

namespace sc {

struct Forks {
  std::vector<Branch> last;  // as in ChangeHistory
  Epoch forced_in = 0;       // the last `recover`, which overrules all that hosts heard before it

  ChangeHistory history(const ChangeCount& own) const {
    return {.changes = own.held, .saved = own.saved, .forced_in = forced_in, .branches = last};
  }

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
