#pragma once

// The arithmetic of a software clock. It is pure, and shared by real processes and the simulator.
// `real` is the clock that it is bent from: the machine's counter, or simulated time.

#include "common/time/oscillator.h"

namespace sc {

enum class Hand : uint8_t { wall, counter, witness, all };

class BentClock {
 public:
  BentClock() = default;
  // A node that boots at `real`, with its counters at zero. `ppm` is its rate's error.
  BentClock(Duration real, double ppm, uint64_t boot);

  RawReading read(Duration real) const {
    const Duration ticks = phase(real);
    return {LocalTime{ticks + counter_offset_},
            static_cast<uint64_t>((ticks + witness_offset_).count()), 0ns, markers_};
  }
  LocalTime counter(Duration real) const { return LocalTime{phase(real) + counter_offset_}; }
  // Add this to the true date for the node's wall clock, which is well kept and doesn't drift.
  Duration wall_error() const { return wall_error_; }
  // By how much jumps have moved the wall clock against the counter.
  Duration wall_steps() const { return wall_error_ - counter_offset_; }
  // The real time in which the counter advances by at least `ticks`, at the newest rate.
  Duration real_duration(Duration ticks) const;
  // When the newest rate takes, or took, effect.
  Duration knee() const { return knee_; }

  // From `real` on, which is not before `knee()`. The clocks don't step, and never run further
  // from real time than `ppm`, which is cut to lie between -999,999 and 1,000,000,000.
  void set_rate(Duration real, double ppm);
  void jump(Hand hand, Duration by);
  void reboot(Duration real, uint64_t boot);
  // As if counter and witness had stood still for the last `length`.
  void suspend(Duration length);

 private:
  static constexpr int kShift = 48;

  // In units of 2^-48 ns.
  __int128_t fine_phase(Duration real) const {
    const int64_t since = (real - knee_).count();
    const int64_t excess = since < 0 ? earlier_excess_ : excess_;
    return (__int128_t{phase_at_knee_.count() + since} << kShift) + fraction_at_knee_ +
           __int128_t{since} * excess;
  }
  Duration phase(Duration real) const {
    return Duration{static_cast<int64_t>(fine_phase(real) >> kShift)};
  }

  Duration knee_{};
  Duration phase_at_knee_{};
  int64_t fraction_at_knee_ = 0;
  int64_t earlier_excess_ = 0;  // rate - 1, before the knee
  int64_t excess_ = 0;
  Duration counter_offset_{};
  Duration witness_offset_{};
  Duration wall_error_{};
  Markers markers_;
};

}  // namespace sc
