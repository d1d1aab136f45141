#pragma once

// Rebuilds a span from the hosts' own, for a server that lost its oscillator.

#include <optional>
#include <vector>

#include "sync/service.h"

namespace sc {

class Handbacks {
 public:
  struct Agreed {
    Era era;
    Estimate estimate;
  };

  // Takes only those that echo a reply sent on this oscillator since `not_before`.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  // The median of each edge, which is right while most of the hosts are. It waits briefly for many
  // hosts, and settles for fewer than three only if `desperate`, and later.
  std::optional<Agreed> take(LocalTime now, bool desperate);

 private:
  struct Entry {
    uint64_t host = 0;
    Estimate estimate;
  };

  Era era_;
  std::vector<Entry> entries_;
  LocalTime first_;
};

}  // namespace sc
