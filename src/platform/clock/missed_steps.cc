#include "platform/clock/missed_steps.h"

#include <utility>

#include "common/time/wall_steps.h"
#include "platform/clock/source.h"

namespace sc {
namespace {

// The kernel counts a step at the end of the system call that makes it, whose caller may be held up
// like any process. Until then, a count may be of a step that a look has already found in the sum.
constexpr Duration kKernelsLag = kLongestAbsence;

Duration tai_offset() {
  timespec tai{};
  if (clock_gettime(CLOCK_TAI, &tai) != 0) return 0s;  // gVisor has no such clock
  return std::chrono::round<std::chrono::seconds>(tai.tv_sec * 1s + tai.tv_nsec * 1ns -
                                                  system_clock(CLOCK_REALTIME));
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
  const bool stepped = std::exchange(sum_, sum) != sum;
  const Duration tai = tai_offset();
  // A change of TAI's offset is counted only by an alarm that had rung before it. Beside a step it
  // accounts for no count: it may have come first, or be the same event, as a leap second is.
  const bool counted_tai = std::exchange(tai_, tai) != tai && tally_.has_rung;
  tally_.has_rung = count > 0;
  const uint64_t seen = tally_.known + (stepped || counted_tai ? 1 : 0);
  const uint64_t known = std::max(seen, count);
  missed_ += known - seen;
  const bool rose = std::exchange(tally_.known, known) != known;
  if (known == 0) return missed_;

  const Duration now = source.machine().counter();
  if (!rose && now < counted_by_) return missed_;
  counted_by_ = now + kKernelsLag;
  if (rose) return missed_;
  // The old tally runs on until the new one has begun, so no step falls between them.
  Tally fresh(source);
  if ((fresh.works() || !tally_.works()) && source.wall_steps() == sum &&
      tally_.counted(source) == count)
    tally_ = std::move(fresh);
  return missed_;
}

std::optional<Duration> MissedSteps::next_look() const {
  return tally_.known > 0 && tally_.alarm ? std::optional(counted_by_) : std::nullopt;
}

}  // namespace sc
