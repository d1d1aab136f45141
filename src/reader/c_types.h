#pragma once

#include "spanclock/spanclock.h"
#include "time/span.h"

namespace sc {

inline spanclock_span to_c(const Span& span) {
  return {span.earliest.time_since_epoch().count(), span.latest.time_since_epoch().count()};
}

inline Span span_of(const spanclock_span& span) {
  return {ClusterTime{Duration{span.earliest_ns}}, ClusterTime{Duration{span.latest_ns}}};
}

}  // namespace sc
