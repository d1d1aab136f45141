#pragma once

// Threads that share an object each write to a lane of their own in it, so none slows another.

#include <atomic>
#include <cstddef>

#include "library/reader/thread_state.h"

namespace sc {

// x86 fetches cache lines in pairs.
inline constexpr size_t kApart = 128;

// Counts the threads that have asked. Take it modulo the number of lanes.
inline size_t own_lane_number() {
  static constinit std::atomic<size_t> threads = 0;
  size_t& number = thread_state().lane_number;
  if (number == 0) number = ++threads;
  return number;
}

}  // namespace sc
