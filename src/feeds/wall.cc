#include "feeds/wall.h"

#include "clock/machine.h"
#include "reader/c_types.h"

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
