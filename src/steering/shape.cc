#include "steering/shape.h"

#include <algorithm>
#include <numeric>

namespace sc {
namespace {

// The least width that all sites can share: the worst mean shortfall around any cycle of sites.
Duration shared_width(const Rooms& room) {
  const size_t count = room.size();
  Duration worst = 0ns;
  Rooms walk = room;  // the least room over a walk of `steps` steps
  for (size_t steps = 2; steps <= count; ++steps) {
    Rooms longer(count, std::vector(count, Duration::max()));
    for (size_t i = 0; i < count; ++i) {
      for (size_t j = 0; j < count; ++j) {
        for (size_t via = 0; via < count; ++via) {
          longer[i][j] = std::min(longer[i][j], walk[i][via] + room[via][j]);
        }
      }
      worst = std::max(worst, -longer[i][i] / static_cast<int64_t>(steps) + 1ns);
    }
    walk = std::move(longer);
  }
  return worst;
}

// Centers that need no more than the shared width. Each site's shortest paths give two sets of
// such centers, one at each extreme; their mean is one too, and moves least with the jitter.
std::vector<Duration> best_centers(const Rooms& room) {
  const size_t count = room.size();
  const Duration width = shared_width(room);
  Rooms path = room;
  for (size_t i = 0; i < count; ++i) {
    for (size_t j = 0; j < count; ++j) path[i][j] = i == j ? 0ns : room[i][j] + width;
  }
  for (size_t via = 0; via < count; ++via) {
    for (size_t i = 0; i < count; ++i) {
      for (size_t j = 0; j < count; ++j)
        path[i][j] = std::min(path[i][j], path[i][via] + path[via][j]);
    }
  }
  std::vector<Duration> centers(count);
  for (size_t i = 0; i < count; ++i) {
    for (size_t j = 0; j < count; ++j) centers[i] += path[i][j] - path[j][i];
    centers[i] /= static_cast<int64_t>(2 * count);
  }
  return centers;
}

}  // namespace

std::vector<Band> narrowest_shape(const Rooms& room, const std::vector<Duration>& reserve) {
  const size_t count = room.size();
  const std::vector<Duration> center = best_centers(room);
  // What the half-widths of two sites must add up to.
  const auto need = [&](size_t i, size_t j) {
    return std::max(center[i] - center[j] - room[i][j], center[j] - center[i] - room[j][i]);
  };
  std::vector<Band> bands(count);
  for (size_t i = 0; i < count; ++i) {
    bands[i] = {center[i], reserve[i]};
    for (size_t j = 0; j < count; ++j) {
      if (j != i) bands[i].half_width = std::max(bands[i].half_width, need(i, j) / 2 + 1ns);
    }
  }
  std::vector<size_t> widest_first(count);
  std::iota(widest_first.begin(), widest_first.end(), 0);
  std::ranges::sort(widest_first, std::greater{},
                    [&](size_t i) { return std::pair{bands[i].half_width, i}; });
  for (const size_t i : widest_first) {
    bands[i].half_width = reserve[i];
    for (size_t j = 0; j < count; ++j) {
      if (j != i)
        bands[i].half_width = std::max(bands[i].half_width, need(i, j) - bands[j].half_width);
    }
  }
  return bands;
}

}  // namespace sc
