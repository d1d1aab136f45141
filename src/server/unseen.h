#pragma once

// The error of a server's clocks that may be neither caught by its peers nor charged as slip.

#include <algorithm>

#include "time/units.h"

namespace sc {

struct Unseen {
  Duration round_trip{};  // to a site peer, at the best of late
  Duration drift{};       // since the clocks were last compared
  Duration jitter{};
  Duration uncharged{};  // the most that the slip can lack
  Duration fastest{};    // the least round trip in a long time

  Duration total() const { return std::max(round_trip, jitter + uncharged) + drift; }
  // What is left once a host's two local hops in each direction have covered their share. Those
  // may be the fastest ones, while the error hid in a usual one.
  Duration beyond_two_hops() const {
    return std::max({drift + jitter - round_trip, drift + uncharged - fastest, Duration{}});
  }
};

}  // namespace sc
