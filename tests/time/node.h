#pragma once

#include <vector>

#include "common/time/slot.h"
#include "platform/clock/bent_clock.h"

namespace sc {

// Clocks like a real machine's: the witness runs at some 2.6 GHz, and readings are blurred.
class Node {
 public:
  explicit Node(uint64_t seed, double ppm = 100) : random_(seed), clock_(0ns, ppm, 1) {}

  void pass(Duration time) { real_ += time; }
  Duration real() const { return real_; }
  BentClock& clock() { return clock_; }
  Random& random() { return random_; }

  // As after a migration to another crystal.
  void set_witness_kilohertz(int64_t kilohertz) {
    const uint64_t before = cycles(real_);
    kilohertz_ = kilohertz;
    first_cycle_ += before - cycles(real_);
  }

  // The witness is read up to `blur` before or after the counter.
  RawReading read(Duration blur = 40ns) {
    const Duration skew{static_cast<int64_t>(random_.below(2 * blur.count() - 3)) - blur.count() +
                        2};
    RawReading reading = clock_.read(real_);
    reading.witness = cycles(real_ + skew * 999 / 1000);
    reading.blur = blur;
    return reading;
  }

  // As a daemon starts.
  OscillatorGuard start_guard() {
    const RawReading first = read();
    pass(4ms);
    const RawReading second = read();
    return {second, WitnessScale::measure(first, second).value_or(WitnessScale{}), random_()};
  }

  // Observes every 100 ms, and returns how many partings there were.
  int run(OscillatorGuard& guard, Duration time) {
    int partings = 0;
    for (const Duration end = real_ + time; real_ < end;) {
      pass(100ms);
      const OscillatorId before = guard.baseline().oscillator;
      partings += guard.observe(read()).instant.oscillator != before ? 1 : 0;
    }
    return partings;
  }

 private:
  uint64_t cycles(Duration real) const {
    const __int128_t witness = static_cast<int64_t>(clock_.read(real).witness);
    return first_cycle_ + static_cast<uint64_t>(witness * kilohertz_ / 1'000'000);
  }

  Random random_;
  BentClock clock_;
  Duration real_ = 1s;
  int64_t kilohertz_ = 2'596'134;
  uint64_t first_cycle_ = ~uint64_t{0} - 9'000'000'000;  // so that it wraps
};

inline std::vector<std::pair<Hand, Duration>> single_jumps() {
  std::vector<std::pair<Hand, Duration>> jumps;
  for (const Hand hand : {Hand::counter, Hand::witness})
    for (const Duration size :
         std::initializer_list<Duration>{10us, 11us, 100us, 3ms, 240ms, 1s, 1h})
      for (const int sign : {1, -1}) jumps.emplace_back(hand, sign * size);
  return jumps;
}

}  // namespace sc
