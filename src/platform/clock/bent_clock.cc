#include "platform/clock/bent_clock.h"

#include <algorithm>
#include <cmath>

namespace sc {

BentClock::BentClock(Duration real, double ppm, uint64_t boot) : knee_(real) {
  set_rate(real, ppm);
  earlier_excess_ = excess_;
  markers_.boot = boot;
}

Duration BentClock::real_duration(Duration ticks) const {
  const __int128_t rate = (__int128_t{1} << kShift) + excess_;
  const __int128_t real = ((__int128_t{ticks.count()} << kShift) + rate - 1) / rate;
  const __int128_t limit = kLargestDuration.count();
  return Duration{std::clamp(real, -limit, limit)};
}

void BentClock::set_rate(Duration real, double ppm) {
  const __int128_t at_knee = fine_phase(real);
  knee_ = real;
  phase_at_knee_ = Duration{static_cast<int64_t>(at_knee >> kShift)};
  fraction_at_knee_ = static_cast<int64_t>(at_knee & ((__int128_t{1} << kShift) - 1));
  earlier_excess_ = excess_;
  // Both the conversion and the division round toward zero.
  const auto fine_ppm =
      static_cast<__int128_t>(std::ldexp(std::clamp(ppm, -999'999., 1e9), kShift));
  excess_ = static_cast<int64_t>(fine_ppm / 1'000'000);
}

void BentClock::jump(Hand hand, Duration by) {
  if (hand == Hand::wall || hand == Hand::all) wall_error_ += by;
  if (hand == Hand::counter || hand == Hand::all) counter_offset_ += by;
  if (hand == Hand::witness || hand == Hand::all) witness_offset_ += by;
}

void BentClock::reboot(Duration real, uint64_t boot) {
  counter_offset_ = witness_offset_ = -phase(real);
  markers_ = {.boot = boot};
}

void BentClock::suspend(Duration length) {
  counter_offset_ -= length;
  witness_offset_ -= length;
  markers_.suspended += length;
}

}  // namespace sc
