#include "platform/clock/missed_steps.h"

#include <utility>

#include "common/time/wall_steps.h"
#include "platform/clock/source.h"

namespace sc {
namespace {

Duration tai_offset() {
  const Duration wall = system_clock(CLOCK_REALTIME);
  return std::chrono::round<std::chrono::seconds>(system_clock(CLOCK_TAI) - wall);
}

}  // namespace

MissedSteps::Tally::Tally(const ClockSource& source) : software_base(source.software_steps()) {
  if (!source.is_software()) alarm = std::make_shared<WallStepAlarm>();
}

uint64_t MissedSteps::Tally::counted(const ClockSource& source) const {
  return alarm ? alarm->count() : source.software_steps() - software_base;
}

MissedSteps::MissedSteps(const ClockSource& source)
    : sum_(source.wall_steps()), tai_(tai_offset()), tally_(source) {}

uint64_t MissedSteps::observe(const ClockSource& source, Duration sum, uint64_t count) {
  uint64_t seen = tally_.known;
  if (std::exchange(sum_, sum) != sum) ++seen;
  if (const Duration tai = tai_offset(); std::exchange(tai_, tai) != tai) ++seen;
  const uint64_t known = std::max(seen, count);
  missed_ += known - seen;
  if (std::exchange(tally_.known, known) != known) {
    changed_ = source.machine().counter();
  } else if (known > 0 && source.machine().counter() - changed_ > kLongestAbsence) {
    // An alarm that has rung also counts what is no step, such as one by zero.
    Tally fresh(source);
    if (source.wall_steps() == sum && tally_.counted(source) == count) tally_ = std::move(fresh);
  }
  return missed_;
}

}  // namespace sc
