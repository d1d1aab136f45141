#pragma once

#include "protocol/utc/offset.h"
#include "spanclock/spanclock.h"

namespace sc {

inline spanclock_span to_c(const Span& span) {
  return {span.earliest.time_since_epoch().count(), span.latest.time_since_epoch().count()};
}

inline spanclock_utc utc_to_c(const UtcSpan& utc) {
  return {utc.earliest.time_since_epoch().count(), utc.latest.time_since_epoch().count()};
}

inline Span span_of(const spanclock_span& span) {
  return {ClusterTime{Duration{span.earliest_ns}}, ClusterTime{Duration{span.latest_ns}}};
}

}  // namespace sc
