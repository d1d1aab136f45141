#pragma once

#include "spanclock/spanclock.h"
#include "time/span.h"

namespace sc {

inline spanclock_span to_c(const Span& span) {
  return {span.earliest.time_since_epoch().count(), span.latest.time_since_epoch().count()};
}

}  // namespace sc
