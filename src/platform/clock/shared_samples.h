#pragma once

// The first sample of each of the kernel's last few lines that any thread of a node has taken.
//
// A thread that has slept for several ticks can't tell which line gave the stamp of the packet that
// woke it. A busier thread has seen those lines.

#include <array>
#include <mutex>

#include "platform/clock/wall_history.h"

namespace sc {

class SharedSamples {
 public:
  // Call it before adding `own` to `history`. It adds what other threads took since the history's
  // newest sample, on the same oscillator, and keeps `own` for them. It never waits.
  void exchange(const WallSample& own, OscillatorId oscillator, WallHistory& history);

 private:
  struct Taken {
    OscillatorId oscillator = 0;
    WallSample sample;
  };

  std::mutex mutex_;
  std::array<Taken, 4> taken_{};  // oldest first
};

}  // namespace sc
