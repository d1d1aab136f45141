#pragma once

// What the round trips of one path have been like. Nothing that makes a span right may rest on it.

#include "common/time/units.h"

namespace sc {

class RoundTrips {
 public:
  void add(Duration round_trip);

  // All are 0 until there is a round trip.
  Duration last() const { return last_; }
  // The shortest of late. It creeps toward longer ones, so that it adapts to a longer route.
  Duration least() const { return least_; }
  // The same over minutes: the round trip with every queue empty.
  Duration unloaded() const { return unloaded_; }
  // How much longer than `least` the last one was.
  Duration lateness() const { return lateness_; }
  // Its mean, which a few stalls don't move.
  Duration usual_lateness() const { return usual_lateness_; }
  // The change from one round trip to the next: quick to rise, and slow to fall.
  Duration jitter() const { return jitter_; }
  // Few replies take longer than this.
  Duration patience() const { return smoothed_ + 4 * deviation_; }

 private:
  Duration last_{};
  Duration least_{};
  Duration unloaded_{};
  Duration lateness_{};
  Duration usual_lateness_{};
  Duration jitter_{};
  Duration smoothed_{};
  Duration deviation_{};
  int count_ = 0;
};

}  // namespace sc
