#pragma once

// The narrowest spans that overlap pairwise, up to a common shift.

#include <vector>

#include "time/span.h"

namespace sc {

// room[i][j]: how far site i's lower edge may lie above site j's upper edge.
using Rooms = std::vector<std::vector<Duration>>;

struct Band {
  Duration center;
  Duration half_width;
};

// The widest band is as narrow as the rooms allow; the others then give up what they don't need,
// down to their reserve.
std::vector<Band> narrowest_shape(const Rooms& room, const std::vector<Duration>& reserve);

}  // namespace sc
