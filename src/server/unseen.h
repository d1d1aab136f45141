#pragma once

// The error of a server's clocks that may be neither caught by its peers nor charged as slip.

#include <algorithm>

#include "server/lead.h"
#include "time/span.h"

namespace sc {

struct Unseen {
  // A jump can hide in these three.
  Duration round_trip{};  // to a site peer, at the best of late
  Duration drift{};       // between two polls
  Duration jitter{};

  Movement uncharged;  // the most that the slip can lack, but for the jitter of its baseline
  Duration fastest{};  // the least round trip in a long time

  Duration total() const {
    return std::max(std::max(round_trip, jitter) + drift,
                    std::max(uncharged.ahead, uncharged.behind) + jitter);
  }
  // Adds what is left once a host's margin, and its two local hops in each direction, have covered
  // their share. Those may be the fastest ones, while the error hid in a usual one.
  Span for_followers(const Span& span) const {
    // Large jitter has a tail that the margin doesn't cover.
    const Duration late = jitter + std::max(jitter - kReadMargin, 0ns);
    const auto left = [&](Duration slip) {
      return std::max(std::max(drift - round_trip, slip - fastest) + late - kReadMargin, 0ns);
    };
    return {span.earliest - left(uncharged.ahead), span.latest + left(uncharged.behind)};
  }
};

}  // namespace sc
