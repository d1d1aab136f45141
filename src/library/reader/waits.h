#pragma once

#include "library/reader/reader.h"

namespace sc {

// The time left of a caller's timeout. A negative one never ends.
class Deadline {
 public:
  explicit Deadline(Duration timeout)
      : end_(system_clock(CLOCK_MONOTONIC) +
             (timeout < 0ns ? kLargestDuration : std::min(timeout, kLargestDuration))) {}

  Duration left() const { return end_ - system_clock(CLOCK_MONOTONIC); }

 private:
  Duration end_;
};

// Waits ride out these errors, and read again this often.
bool may_pass(int error);
inline constexpr Duration kRetryEvery = 1ms;

// A wait that holds a thread spins over this much of its end, because a sleep would overshoot.
inline constexpr Duration kSpin = 30us;
// How long to sleep when, by `span`, a wait has `remaining` to go.
Duration next_sleep(Duration remaining, const Span& span);

int wait_past(Reader& reader, ClusterTime time, Duration timeout);

}  // namespace sc
