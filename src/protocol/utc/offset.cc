#include "protocol/utc/offset.h"

namespace sc {

UtcOffset UtcOffset::of(const UtcSpan& utc, bool leap, const Span& time,
                        const RateRange& real_per_cluster) {
  const ClusterTime at = time.center();
  const UtcTime same{at.time_since_epoch()};
  return {.at = at,
          .least = utc.earliest - same + real_per_cluster.least(at - time.latest),
          .most = utc.latest - same + real_per_cluster.most(at - time.earliest),
          .leap = leap};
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

UtcOffset best_edges(UtcOffset newer, const std::optional<UtcOffset>& older,
                     const RateRange& real_per_cluster) {
  if (!older) return newer;
  const UtcOffset aged = older->moved(newer.at, real_per_cluster);
  if (aged.misses(newer)) return newer;
  newer.least = std::max(newer.least, aged.least);
  newer.most = std::min(newer.most, aged.most);
  return newer;
}

void keep_newest(std::optional<UtcOffset>& held, const std::optional<UtcOffset>& news,
                 ClusterTime now) {
  if (news && !news->reasonable()) return;
  if (news && (!held || abs(now - news->at) <= abs(now - held->at))) held = news;
  if (news && news->known()) return;
  if (!held) {
    held = UtcOffset::unknown({});
  } else if (const ClusterTime stale = now - UtcOffset::kFresh; held->known() && held->at < stale) {
    // A server that has none may only have restarted, so another may bring the same one back.
    held = UtcOffset::unknown(news ? stale : held->at);
  }
}

}  // namespace sc
