#pragma once

// From raw readings of a node's clocks to instants on named oscillators.
//
// A node reads two unslewed clocks, the counter and a witness. While they keep step, the counter
// is believed. When they part, one has jumped, and nobody can say which: the node goes on under a
// new oscillator id, so that no later instant is compared with an earlier one by mistake.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/random.h"
#include "common/time/units.h"

namespace sc {

// How far counter and witness may part unnoticed. An estimate and a later read may lie on opposite
// sides of a baseline, which may itself have moved between them; kReadMargin covers all four.
inline constexpr Duration kWitnessTolerance = 2us;
// Time spent suspended is the difference of two clocks, so it is known only this well.
inline constexpr Duration kSuspendTolerance = 20us;
// Elapsed times are cut off here (36 years), far past any refusal limit, so that no sum overflows.
inline constexpr Duration kLongestElapsed{int64_t{1} << 60};

// No counter reading or blur from outside the process may exceed this in size.
inline constexpr Duration kLargestTicks{int64_t{1} << 61};

// Signs of a break that counter and witness may both have missed.
struct Markers {
  uint64_t boot = 0;
  Duration suspended{};  // in all, since the boot
  uint64_t vm = 0;       // changes when the hypervisor disturbs the clocks

  bool continues(const Markers& earlier) const {
    return boot == earlier.boot && vm == earlier.vm &&
           std::chrono::abs(suspended - earlier.suspended) <= kSuspendTolerance;
  }
  bool operator==(const Markers&) const = default;
  void fields(auto& visit) { visit(boot, suspended, vm); }
};

struct RawReading {
  LocalTime counter;
  uint64_t witness = 0;  // in cycles
  Duration blur{};       // the two were read at most this far apart
  Markers markers;

  bool operator==(const RawReading&) const = default;
  void fields(auto& visit) { visit(counter, witness, blur, markers); }
};

// Nanoseconds of the counter per cycle of the witness, in units of 2^-48.
// The default is exactly one, which is what software clocks have.
struct WitnessScale {
  static constexpr int kShift = 48;
  int64_t per_cycle = int64_t{1} << kShift;
  int64_t error = 0;  // either way

  // Nothing, unless both clocks advanced by more than the readings' blur.
  static std::optional<WitnessScale> measure(const RawReading& from, const RawReading& to);

  static Duration times(int64_t cycles, int64_t scale) {
    const __int128_t limit = kLongestElapsed.count();
    return Duration{std::clamp((__int128_t{cycles} * scale) >> kShift, -limit, limit)};
  }

  bool operator==(const WitnessScale&) const = default;
  void fields(auto& visit) { visit(per_cycle, error); }
};

// By how much the witness has gained on the counter.
struct Gap {
  Duration gain{};
  Duration noise{};  // from blur and the scale's error

  bool parted() const { return std::chrono::abs(gain) > noise + kWitnessTolerance; }
  // What to add to the counter's elapsed time for a range that covers both clocks.
  Duration least() const { return parted() ? std::min(gain - noise, 0ns) : 0ns; }
  Duration most() const { return parted() ? std::max(gain + noise, 0ns) : 0ns; }
};

// One sound reading of an oscillator, against which others are judged. It is a plain value: copy
// it to other threads, or save it to carry the oscillator over a restart.
struct Baseline {
  OscillatorId oscillator = 0;
  RawReading reading;
  WitnessScale scale;

  Gap gap(const RawReading& now) const {
    const auto cycles = static_cast<int64_t>(now.witness - reading.witness);
    return {WitnessScale::times(cycles, scale.per_cycle) - (now.counter - reading.counter),
            std::chrono::abs(WitnessScale::times(cycles, scale.error)) + reading.blur + now.blur};
  }
  // A cheaper and stricter test than `gap`, which allows for no noise, nor for a counter that went
  // back. The sum may wrap, which is harmless unless a jump is within 2 µs of 2^64 ns.
  bool in_step(LocalTime counter, uint64_t witness) const {
    const auto cycles = static_cast<int64_t>(witness - reading.witness);
    const auto witnessed =
        static_cast<uint64_t>((__int128_t{cycles} * scale.per_cycle) >> WitnessScale::kShift);
    const int64_t counted = (counter - reading.counter).count();
    const uint64_t tolerance = kWitnessTolerance.count();
    return counted >= 0 && witnessed - counted + tolerance <= 2 * tolerance;
  }
  // Whether both clocks are in doubt: a marker changed, or both went back.
  bool broken(const RawReading& now) const {
    const Duration counted = now.counter - reading.counter;
    return !now.markers.continues(reading.markers) ||
           (counted < -kWitnessTolerance && counted + gap(now).most() < -kWitnessTolerance);
  }
  // The present instant, or nothing if the clocks have left this oscillator.
  // `now` must have been read after this baseline was.
  std::optional<Instant> instant(const RawReading& now) const {
    if (broken(now) || gap(now).parted()) return std::nullopt;
    return Instant{oscillator, now.counter};
  }

  bool operator==(const Baseline&) const = default;
  void fields(auto& visit) { visit(oscillator, reading, scale); }
  bool valid() const;
};

class OscillatorGuard {
 public:
  struct Observation {
    Instant instant;
    // Set on the first instant of a new oscillator, if one of the two clocks can still vouch for
    // the time between. After a suspend, a reboot or a hypervisor's warning neither can.
    std::optional<Parting> parting;
  };

  // Starts a new oscillator. Ids are drawn from `seed`, which must differ at every start.
  OscillatorGuard(const RawReading& first, const WitnessScale& scale, uint64_t seed);
  // Carries on from a saved baseline. The first observation tells whether it still holds.
  OscillatorGuard(const Baseline& saved, uint64_t seed);

  Observation observe(const RawReading& now);
  // Changes about once a second, and with the oscillator. An older copy stays safe to use.
  const Baseline& baseline() const { return baseline_; }

 private:
  void refine(const RawReading& now);
  void reconsider_scale(const RawReading& now);
  bool rival_explains(const RawReading& now) const;
  void start_oscillator(const RawReading& now);

  Random ids_;
  Baseline baseline_;
  RawReading origin_;  // where the running measurement of the scale began
  LocalTime last_;
  std::optional<WitnessScale> rival_;  // the scale that would explain the last parting
};

}  // namespace sc
