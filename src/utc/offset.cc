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

void narrow(std::optional<UtcOffset>& held, const std::optional<UtcOffset>& news, ClusterTime now,
            const RateRange& real_per_cluster) {
  if (!news || !news->reasonable() || news == held) return;
  const UtcOffset old = held.value_or(*news);
  const bool fresher = abs(now - news->at) <= abs(now - old.at);
  UtcOffset near = fresher ? *news : old;
  const UtcOffset far = (fresher ? old : *news).moved(near.at, real_per_cluster);
  if (!far.misses(near)) {
    near.least = std::max(near.least, far.least);
    near.most = std::min(near.most, far.most);
  }
  held = near;
}

}  // namespace sc
