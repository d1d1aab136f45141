#include "agent/samples.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace sc {

Duration best_half_width(const Pool& pool, LocalTime since) {
  std::array<Duration, 3> widths{1h, 1h, 1h};  // the servers' own; the first two are the narrowest
  Duration round_trip = 1h;
  for (const Source& source : pool.sources()) {
    if (!source.samples || source.misses > 0 || source.heard < since) continue;
    widths.back() = source.samples->last.cluster().parts.unpacked().total();
    std::ranges::sort(widths);
    round_trip = std::min(round_trip, source.samples->path.unloaded());
  }
  // The second narrowest sets the width, but if it is far wider, another server may do better.
  return std::min(widths[1], widths[0] + round_trip / 2) + round_trip / 2;
}

Duration usual_lateness(const Pool& pool) {
  Duration sum{};
  for (const Source& source : pool.sources() | std::views::take(2)) {
    if (source.samples) sum += source.samples->path.usual_lateness();
  }
  return sum / 2;
}

}  // namespace sc
