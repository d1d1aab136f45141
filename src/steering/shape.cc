#include "steering/shape.h"

#include <algorithm>
#include <numeric>

namespace sc {
namespace {

// The least width that all can share: the worst mean shortfall around any cycle, by Karp's method.
Duration shared_width(const Rooms& room) {
  const size_t count = room.size();
  // walk[n][j]: the least room over n steps that end at j.
  Rooms walk(count + 1, std::vector(count, Duration::max()));
  walk[0].assign(count, 0ns);
  for (size_t steps = 1; steps <= count; ++steps) {
    for (size_t j = 0; j < count; ++j) {
      for (size_t via = 0; via < count; ++via)
        walk[steps][j] = std::min(walk[steps][j], walk[steps - 1][via] + room[via][j]);
    }
  }
  Duration worst = 0ns;
  for (size_t j = 0; j < count; ++j) {
    Duration mean = Duration::min();
    for (size_t steps = 0; steps < count; ++steps)
      mean =
          std::max(mean, (walk[count][j] - walk[steps][j]) / static_cast<int64_t>(count - steps));
    worst = std::max(worst, 1ns - mean);
  }
  return worst;
}

}  // namespace

std::vector<Duration> midpoints(const Rooms& room) {
  const size_t count = room.size();
  std::vector<Duration> centers(count);
  for (size_t i = 0; i < count; ++i) {
    for (size_t j = 0; j < count; ++j) centers[i] += room[i][j] - room[j][i];
    centers[i] /= static_cast<int64_t>(2 * count);
  }
  return centers;
}

// Each anchor's shortest paths give two sets of such centers, one at each extreme. Their mean is
// one too, and moves least with the jitter.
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
  return midpoints(path);
}

std::vector<Band> bands_at(const std::vector<Duration>& centers, const Rooms& room,
                           const std::vector<Duration>& reserve) {
  const size_t count = room.size();
  // What the half-widths of two bands must add up to.
  const auto need = [&](size_t i, size_t j) {
    return std::max(centers[i] - centers[j] - room[i][j], centers[j] - centers[i] - room[j][i]);
  };
  std::vector<Band> bands(count);
  for (size_t i = 0; i < count; ++i) {
    bands[i] = {centers[i], reserve[i]};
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

std::vector<Band> fitted(std::vector<std::optional<Band>> bands, const Rooms& room) {
  std::vector<Band> all;
  for (size_t i = 0; i < bands.size(); ++i) {
    Duration low = Duration::max();
    Duration high = Duration::min();
    for (size_t j = 0; j < bands.size(); ++j) {
      const std::optional<Band>& other = bands[j];
      if (!other) continue;
      low = std::min(low, other->center + other->half_width + room[i][j]);
      high = std::max(high, other->center - other->half_width - room[j][i]);
    }
    all.push_back(
        bands[i].value_or(Band{low + (high - low) / 2, std::max((high - low) / 2 + 1ns, 0ns)}));
    bands[i] = all.back();
  }
  return all;
}

}  // namespace sc
