#include "time/slot.h"

namespace sc {

bool Slot::valid() const {
  const Span& span = estimate.span;
  const LocalTime as_of = estimate.as_of;
  return baseline.valid() && era.valid() && era.refuse <= kLargestDuration &&
         as_of >= LocalTime{-kLargestTicks} && as_of <= LocalTime{kLargestTicks} &&
         span.earliest >= ClusterTime{-kLargestDuration} &&
         span.latest <= ClusterTime{kLargestDuration} && !span.crossed() &&
         span.latest - span.earliest <= kLongestElapsed;
}

}  // namespace sc
