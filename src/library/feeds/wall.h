#pragma once

// The machine's wall clock, measured against cluster time.

#include <spanclock/spanclock.h>

#include "common/time/span.h"

namespace sc {

// A span, and the wall clock just before and after it was read.
struct WallAndSpan {
  Duration wall_before{};
  Span span;
  Duration wall_after{};

  // How far the wall clock can be from cluster time: its distance from the span's far edge.
  Duration offset_bound() const {
    return std::max(span.latest.time_since_epoch() - wall_before,
                    wall_after - span.earliest.time_since_epoch());
  }
};

// Returns the read's error.
int sample_wall(spanclock* clock, WallAndSpan& out);

}  // namespace sc
