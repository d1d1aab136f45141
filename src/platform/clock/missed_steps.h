#pragma once

// Finds steps of the wall clock that came together between two looks at their sum, which may then
// hide a step forward behind one back.
//
// A new WallStepAlarm ignores settings of the clock that change nothing, such as a step by zero.
// From the first real step on it counts every setting. So an alarm that has rung is replaced as
// soon as the settings that the last look covered have been counted.

#include <memory>
#include <optional>

#include "common/time/units.h"
#include "platform/os/fd.h"

namespace sc {

class ClockSource;

class MissedSteps {
 public:
  explicit MissedSteps(const ClockSource& source);

  uint64_t count(const ClockSource& source) const { return tally_.counted(source); }
  // For each look, with a `count` that was taken between two readings of that sum. The result rises
  // whenever steps were missed, at that look or a later one.
  uint64_t observe(const ClockSource& source, Duration sum, uint64_t count);
  void note_missed() { ++missed_; }  // by other evidence than the count
  // When to look again, by the machine's counter, so that a rung alarm is replaced.
  std::optional<Duration> next_look() const;

 private:
  // Settings of the clock, from the first step since it began.
  struct Tally {
    explicit Tally(const ClockSource& source);
    uint64_t counted(const ClockSource& source) const;
    bool works() const { return !alarm || alarm->fd() >= 0; }

    std::shared_ptr<const WallStepAlarm> alarm;  // none on a software clock
    uint64_t software_base = 0;
    uint64_t known = 0;     // those that were seen, or found to have been missed
    bool has_rung = false;  // by the last look
  };

  Duration sum_;  // read before the tally begins, so that a step in between is not taken for missed
  Duration tai_;  // its offset. The kernel may count a change of that too
  Tally tally_;
  Duration counted_by_{};  // when the tally will have all that is `known`, by the machine's counter
  uint64_t missed_ = 0;
};

}  // namespace sc
