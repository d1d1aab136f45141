#include "platform/clock/shared_samples.h"

#include <algorithm>

namespace sc {

void SharedSamples::exchange(const WallSample& own, OscillatorId oscillator, WallHistory& history) {
  if (!own.line || history.newest() == nullptr || history.newest()->line == own.line) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  for (const auto& [taken_on, sample] : taken_) {
    if (taken_on == oscillator && sample.before > history.newest()->after &&
        sample.after < own.before)
      history.add(sample);
  }
  const Taken& last = taken_.back();
  if (last.oscillator == oscillator &&
      (last.sample.line == own.line || last.sample.after >= own.before))
    return;
  std::ranges::rotate(taken_, taken_.begin() + 1);
  taken_.back() = {oscillator, own};
}

}  // namespace sc
