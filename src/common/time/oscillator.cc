#include "common/time/oscillator.h"

#include <limits>

namespace sc {
namespace {

// Each move of the baseline forgives one tolerance, so clocks whose rates differ by less than
// tolerance / life, 2 ppm, never part. That is counted inside the oscillator's error.
constexpr Duration kBaselineLife = 1s;
// The scale is measured afresh this often, in case the two clocks have separate crystals.
constexpr Duration kScaleLife = 64s;

bool within(Duration d, Duration limit) { return d >= -limit && d <= limit; }

}  // namespace

std::optional<WitnessScale> WitnessScale::measure(const RawReading& from, const RawReading& to) {
  const auto cycles = static_cast<int64_t>(to.witness - from.witness);
  const Duration counted = to.counter - from.counter;
  const Duration blur = from.blur + to.blur + 1ns;
  if (cycles <= 0 || counted <= blur) return std::nullopt;
  const __int128_t per_cycle = (__int128_t{counted.count()} << kShift) / cycles;
  if (per_cycle == 0 || per_cycle >= std::numeric_limits<int64_t>::max()) return std::nullopt;
  return WitnessScale{static_cast<int64_t>(per_cycle),
                      static_cast<int64_t>((__int128_t{blur.count()} << kShift) / cycles + 1)};
}

bool Baseline::valid() const {
  return within(reading.counter.time_since_epoch(), kLargestTicks) &&
         within(reading.markers.suspended, kLargestTicks) && reading.blur >= 0ns &&
         reading.blur <= 1h && scale.per_cycle > 0 && scale.error >= 0;
}

OscillatorGuard::OscillatorGuard(const RawReading& first, const WitnessScale& scale, uint64_t seed)
    : ids_(seed), baseline_{0, first, scale} {
  start_oscillator(first);
}

OscillatorGuard::OscillatorGuard(const Baseline& saved, uint64_t seed)
    : ids_(seed), baseline_(saved), origin_(saved.reading), last_(saved.reading.counter) {}

OscillatorGuard::Observation OscillatorGuard::observe(const RawReading& now) {
  const Gap gap = baseline_.gap(now);
  const Instant before{baseline_.oscillator, last_};
  const Duration counted = now.counter - last_;
  last_ = now.counter;

  if (!now.markers.continues(baseline_.reading.markers) ||
      counted + gap.most() < -2 * kWitnessTolerance) {
    rival_.reset();
    start_oscillator(now);
    return {{baseline_.oscillator, now.counter}, std::nullopt};
  }
  if (!gap.parted()) {
    refine(now);
    return {{baseline_.oscillator, now.counter}, std::nullopt};
  }
  reconsider_scale(now);
  start_oscillator(now);
  const Instant after{baseline_.oscillator, now.counter};
  return {after, Parting{.before = before,
                         .after = after,
                         .least = counted + gap.least(),
                         .most = counted + gap.most()}};
}

void OscillatorGuard::refine(const RawReading& now) {
  if (rival_ && !rival_explains(now)) rival_.reset();
  if (now.blur > std::max(kWitnessTolerance, baseline_.reading.blur)) return;

  if (now.counter - baseline_.reading.counter >= kBaselineLife) {
    // An oscillator keeps its first markers, so their noise can't add up.
    baseline_.reading = {.counter = now.counter,
                         .witness = now.witness,
                         .blur = now.blur,
                         .markers = baseline_.reading.markers};
    rival_.reset();
  }
  if (baseline_.scale.error == 0) return;  // exact by construction
  const auto measured = WitnessScale::measure(origin_, now);
  const bool due = now.counter - origin_.counter >= kScaleLife;
  if (measured && (due || measured->error < baseline_.scale.error / 2)) baseline_.scale = *measured;
  if (due) origin_ = now;
}

// A jump parts the clocks once. A change of rate, as after a migration, would part them for ever,
// so a new scale is adopted when it explains two partings in a row and every reading between.
void OscillatorGuard::reconsider_scale(const RawReading& now) {
  if (baseline_.scale.error == 0) return;
  const auto measured = WitnessScale::measure(baseline_.reading, now);
  if (measured && rival_ && rival_explains(now)) {
    baseline_.scale = *measured;
    rival_.reset();
  } else {
    rival_ = measured;
  }
}

bool OscillatorGuard::rival_explains(const RawReading& now) const {
  return rival_ && !Baseline{0, baseline_.reading, *rival_}.gap(now).parted();
}

void OscillatorGuard::start_oscillator(const RawReading& now) {
  baseline_.oscillator = ids_() | 1;  // never 0, which means none
  baseline_.reading = now;
  origin_ = now;
  last_ = now.counter;
}

}  // namespace sc
