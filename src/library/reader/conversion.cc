#include "library/reader/conversion.h"

#include "common/time/delay.h"

namespace sc {
namespace {

// No era begins while a span can still be read. This holds even if the host never syncs again.
bool stays_readable_until(const ScopeNow& scope, ClusterTime time) {
  if (time <= scope.span.earliest) return true;
  const Rates rates = scope.era.rates();
  const Duration real = rates.real_per_cluster.most(time - scope.span.earliest);
  const Duration ticks = rates.real_per_tick.most(real);  // 1/(1-rho) is above 1+rho
  return aged(scope.span, ticks, ticks, rates).half_width() <=
         scope.era.refuse - Undelayed(scope.span, rates).gain();
}

}  // namespace

bool rates_hold(const Token& stamp, const ScopeNow& from, const ScopeNow& to, const Span& bounds) {
  // Back to a stamp in the past: no era has begun since.
  const bool one_era = stamp.timescale.era == from.era.id && from.clusters_era == to.clusters_era;
  // Nor has either scope resumed.
  const bool unbroken = from.unbroken_since <= stamp.time && to.unbroken_since <= bounds.earliest;
  // On to a stamp in the future: neither can begin one before it. A base span holds the time after
  // a resume too, but a leased one doesn't.
  const bool leased_until_then = stamp.time <= from.expiry && bounds.latest <= to.expiry;
  return one_era && unbroken && leased_until_then && stays_readable_until(from, stamp.time) &&
         stays_readable_until(to, bounds.latest);
}

std::optional<Span> convert(const Token& stamp, const ScopeNow& from, const ScopeNow& to) {
  const RateRange real = from.era.rates().real_per_cluster;
  const RateRange time = to.era.rates().cluster_per_real;
  const Span bounds{to.span.earliest + time.least(real.least(stamp.time - from.span.latest)),
                    to.span.latest + time.most(real.most(stamp.time - from.span.earliest))};
  return rates_hold(stamp, from, to, bounds) ? std::optional(bounds) : std::nullopt;
}

}  // namespace sc
