#include "protocol/steering/shape.h"

#include <algorithm>
#include <set>

namespace sc {

std::vector<Band> midpoints(size_t count, const Rooms& room) {
  std::vector<Band> points(count);
  for (size_t i = 0; i < count; ++i) {
    for (size_t j = 0; j < count; ++j) points[i].center += room[i][j] - room[j][i];
    points[i].center /= static_cast<int64_t>(2 * count);
  }
  return points;
}

Band fitted(size_t anchor, const std::vector<Band>& others, const Rooms& room) {
  Duration low = Duration::max();
  Duration high = Duration::min();
  for (size_t j = 0; j < others.size(); ++j) {
    low = std::min(low, others[j].center + others[j].half_width + room[anchor][j]);
    high = std::max(high, others[j].center - others[j].half_width - room[j][anchor]);
  }
  return {low + (high - low) / 2, std::max((high - low) / 2 + 1ns, 0ns)};
}

// Osborne's balancing: each center in turn moves to where it lacks as much room above as below.
std::vector<Band> best_centers(size_t count, const Rooms& room) {
  constexpr int kSweeps = 8;  // random geographies of up to eight sites settle in four
  std::vector<Band> points = midpoints(count, room);
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (size_t i = 0; i < points.size(); ++i) points[i].center = fitted(i, points, room).center;
  }
  return points;
}

// Each pair shares what it needs; then each band gives up what it can, the widest first.
std::vector<Band> overlapping(const std::vector<Band>& least, const Rooms& room) {
  // What the half-widths of two bands must add up to.
  const auto need = [&](size_t i, size_t j) {
    const Duration above = least[i].center - least[j].center;
    return std::max(above - room[i][j], -above - room[j][i]);
  };
  std::vector<Band> bands = least;
  std::set<std::pair<Duration, size_t>, std::greater<>> widest_first;
  for (size_t i = 0; i < bands.size(); ++i) {
    for (size_t j = 0; j < bands.size(); ++j) {
      if (j != i) bands[i].half_width = std::max(bands[i].half_width, need(i, j) / 2 + 1ns);
    }
    widest_first.emplace(bands[i].half_width, i);
  }
  for (const auto& [shared, i] : widest_first) {
    bands[i] = least[i];
    for (size_t j = 0; j < bands.size(); ++j) {
      if (j != i)
        bands[i].half_width = std::max(bands[i].half_width, need(i, j) - bands[j].half_width);
    }
  }
  return bands;
}

}  // namespace sc
