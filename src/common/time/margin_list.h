#pragma once

// How wrong a host's reads may have been at each time, by a jump of its clocks that was too small
// for the next sync to show. The list takes bounded room.

#include <vector>

#include "common/time/span.h"

namespace sc {

struct MarginList {
  static constexpr size_t kMostSteps = 32;

  // It lasts from the end of the step before, or from `since`.
  struct Step {
    ClusterTime until;
    Duration margin{};

    bool operator==(const Step&) const = default;
  };

  ClusterTime since;
  std::vector<Step> steps;  // in order

  // The margin becomes at least this during `time`, and in any gap between that and the list. No
  // margin ever falls: a full list makes room by raising a step to its neighbour's.
  void raise(const Span& time, Duration margin);

  bool operator==(const MarginList&) const = default;
};

}  // namespace sc
