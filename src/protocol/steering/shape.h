#pragma once

// The narrowest spans that overlap pairwise, up to a common shift.

#include <vector>

#include "common/time/span.h"

namespace sc {

// room[i][j]: how far anchor i's lower edge may lie above anchor j's upper edge.
using Rooms = std::vector<std::vector<Duration>>;

struct Band {
  Duration center{};
  Duration half_width{};
};

// Bands of no width for the first `count` anchors, which take their links for symmetric as nearly
// as they all can be.
std::vector<Band> midpoints(size_t count, const Rooms& room);
// Bands of no width for the first `count` anchors, placed so that the widest will need the least.
std::vector<Band> best_centers(size_t count, const Rooms& room);
// Widens each about its center until they all overlap.
std::vector<Band> overlapping(const std::vector<Band>& least, const Rooms& room);
// The same, but each edge moves out only as far as the links on its side need.
std::vector<Band> grown(const std::vector<Band>& least, const Rooms& room);
// The narrowest band for one anchor that asks nothing of `others`, which are the first anchors'.
Band fitted(size_t anchor, const std::vector<Band>& others, const Rooms& room);

}  // namespace sc
