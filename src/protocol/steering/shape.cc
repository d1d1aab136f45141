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

std::vector<Band> grown(const std::vector<Band>& least, const Rooms& room) {
  // How far each edge lies from its center: first the lower ones, and then the upper.
  const size_t count = least.size();
  std::vector<Duration> reach(2 * count);
  const auto move_out = [&](size_t edge, const auto& part_of) {
    const size_t i = edge % count;
    reach[edge] = least[i].half_width;
    for (size_t j = 0; j < count; ++j) {
      if (j == i) continue;
      const Duration above = least[i].center - least[j].center;
      reach[edge] = std::max(reach[edge], edge < count ? part_of(above - room[i][j], count + j)
                                                       : part_of(-above - room[j][i], j));
    }
  };
  std::set<std::pair<Duration, size_t>, std::greater<>> furthest_first;
  for (size_t edge = 0; edge < reach.size(); ++edge) {
    move_out(edge, [](Duration need, size_t /*facing*/) { return need / 2 + 1ns; });
    furthest_first.emplace(reach[edge], edge);
  }
  for (const auto& [shared, edge] : furthest_first)
    move_out(edge, [&](Duration need, size_t facing) { return need - reach[facing]; });
  std::vector<Band> bands = least;
  for (size_t i = 0; i < count; ++i) {
    const Duration shift = (reach[count + i] - reach[i]) / 2;
    bands[i] = {least[i].center + shift, std::max(reach[i] + shift, reach[count + i] - shift)};
  }
  return bands;
}

}  // namespace sc
