#include "utc/offset.h"

namespace sc {

UtcOffset UtcOffset::of(const UtcSpan& utc, bool leap, const Span& time,
                        const RateRange& real_per_cluster) {
  const ClusterTime at = time.center();
  const UtcTime same{at.time_since_epoch()};
  return {at, utc.earliest - same + real_per_cluster.least(at - time.latest),
          utc.latest - same + real_per_cluster.most(at - time.earliest), leap};
}

void UtcOffset::allow_for_leaps_since(const UtcOffset& origin) {
  using std::chrono::days;
  using std::chrono::floor;
  const UtcTime first = std::min(utc().earliest, origin.utc().earliest) - kLeapTakes;
  const UtcTime last = std::max(utc().latest, origin.utc().latest) + kLeapTakes;
  const Duration leaps = (floor<days>(last) - floor<days>(first)).count() * 1s;
  least -= leaps;
  most += leaps;
}

void keep_better(std::optional<UtcOffset>& held, const std::optional<UtcOffset>& news,
                 ClusterTime now, const RateRange& real_per_cluster) {
  if (!news || !news->reasonable() || news == held) return;
  if (held) {
    const UtcOffset old = held->moved(now, real_per_cluster);
    const UtcOffset fresh = news->moved(now, real_per_cluster);
    if (old.misses(fresh) ? abs(now - held->at) < abs(now - news->at)
                          : old.half_width() < fresh.half_width())
      return;
  }
  held = news;
}

}  // namespace sc
