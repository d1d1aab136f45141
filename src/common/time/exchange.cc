#include "common/time/exchange.h"

#include <algorithm>

#include "common/base/check.h"

namespace sc {

Estimate learn(const Answer& answer, LocalTime sent, LocalTime received, Duration floor,
               const Rates& rates) {
  const Duration flight = rates.cluster_per_real.least(floor);
  return {received,
          {answer.earliest_at_reply + flight,
           answer.latest_at_receipt - flight + rates.cluster_per_tick.most(received - sent)},
          answer.basis};
}

Estimate narrowed(const Estimate& held, const Estimate& news, const Rates& rates) {
  const LocalTime ticks = std::max(held.as_of, news.as_of);
  const Span before = held.at(ticks, rates);
  const Span offered = news.at(ticks, rates);
  const Span after = intersect(before, offered);
  if (after == offered) return {ticks, after, news.basis};
  return {ticks, after, after == before ? held.basis : std::max(held.basis, news.basis)};
}

std::optional<Estimate> carried(const Estimate& held, const Parting& parting, const Rates& rates) {
  constexpr Duration kWidest = 365 * 24h;
  const Span span = aged(held.at(parting.before.ticks, rates), parting.least, parting.most, rates);
  if (span.half_width() > kWidest) return std::nullopt;
  return Estimate{parting.after.ticks, span, held.basis};
}

Estimate outvoted(std::span<const Estimate> sources, LocalTime ticks, const Rates& rates) {
  check(sources.size() >= 2, "outvoting needs two sources");
  Span best{ClusterTime::min(), ClusterTime::max()};
  Estimate second{ticks, best, ClusterTime::min()};
  for (const Estimate& source : sources) {
    const Span span = source.at(ticks, rates);
    second.span = intersect(
        second.span, {std::min(best.earliest, span.earliest), std::max(best.latest, span.latest)});
    second.basis = std::max(second.basis, source.basis);
    best = intersect(best, span);
  }
  return second;
}

std::optional<Estimate> borne_out(std::span<const Estimate> sources, size_t needed, LocalTime ticks,
                                  const Rates& rates) {
  if (sources.size() < needed) return std::nullopt;
  if (needed > 1) return outvoted(sources, ticks, rates);
  Estimate best{ticks, sources[0].at(ticks, rates), sources[0].basis};
  for (const Estimate& source : sources) best = narrowed(best, source, rates);
  return best;
}

}  // namespace sc
