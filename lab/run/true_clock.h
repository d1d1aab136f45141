#pragma once

// The machine's own clock, which no fault bends. Software clocks and event files count on it too.

#include <ctime>

#include "common/time/units.h"

namespace sc::lab {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

// Zero once the process is gone.
inline Duration cpu_time(pid_t process) {
  clockid_t clock{};
  return process > 0 && clock_getcpuclockid(process, &clock) == 0 ? read_clock(clock) : 0ns;
}

inline Duration true_now() { return read_clock(CLOCK_MONOTONIC_RAW); }

}  // namespace sc::lab
