#pragma once

// The narrowest spans that overlap pairwise, up to a common shift.

#include <optional>
#include <vector>

#include "time/span.h"

namespace sc {

// room[i][j]: how far anchor i's lower edge may lie above anchor j's upper edge.
using Rooms = std::vector<std::vector<Duration>>;

struct Band {
  Duration center;
  Duration half_width;
};

// Centers at which the widest band is as narrow as the rooms allow.
std::vector<Duration> best_centers(const Rooms& room);
// Centers that take every link for symmetric, as nearly as they all can be.
std::vector<Duration> midpoints(const Rooms& room);
// Each pair shares what it needs; then each band gives up what it can, down to its reserve.
std::vector<Band> bands_at(const std::vector<Duration>& centers, const Rooms& room,
                           const std::vector<Duration>& reserve);
// Fills each gap with the narrowest band that asks nothing of those before it.
std::vector<Band> fitted(std::vector<std::optional<Band>> bands, const Rooms& room);

}  // namespace sc
