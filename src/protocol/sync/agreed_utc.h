#pragma once

#include "protocol/sync/service.h"

namespace sc {

// UTC by the offset that the references last agreed on, if the server has that and the time.
inline std::optional<UtcSpan> agreed_utc(const Service& service, const Instant& now) {
  const auto& estimate = service.times.cluster().estimate;
  if (!service.utc || !service.utc->known() || !service.member || !estimate ||
      service.oscillator != now.oscillator)
    return std::nullopt;
  const Rates rates = service.era.rates();
  const Span span = estimate->at(now.ticks, rates);
  return UtcSpan{service.utc->moved(span.earliest, rates.real_per_cluster).utc().earliest,
                 service.utc->moved(span.latest, rates.real_per_cluster).utc().latest};
}

}  // namespace sc
