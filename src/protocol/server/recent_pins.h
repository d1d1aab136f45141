#pragma once

// An anchor's last few pins in one scope, summed up as a track for its answers to hosts.

#include <vector>

#include "common/time/trail.h"
#include "protocol/steering/frame.h"

namespace sc {

class RecentPins {
 public:
  // A committed pin, of the same era and oscillator as those before it.
  void add(const Pin& pin, const Rates& rates);
  const Track& track() const { return track_; }

 private:
  std::vector<Pin> pins_;  // oldest first
  Track track_;
};

}  // namespace sc
