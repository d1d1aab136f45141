#pragma once

#include "reader/reader.h"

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

int wait_past(Reader& reader, ClusterTime time, Duration timeout);

}  // namespace sc
