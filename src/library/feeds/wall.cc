#include "library/feeds/wall.h"

#include "library/reader/c_types.h"
#include "platform/clock/machine.h"

namespace sc {

int sample_wall(spanclock* clock, WallAndSpan& out) {
  spanclock_span span{};
  out.wall_before = system_clock(CLOCK_REALTIME);
  const int error = spanclock_now(clock, &span);
  out.wall_after = system_clock(CLOCK_REALTIME);
  out.span = span_of(span);
  return error;
}

}  // namespace sc
