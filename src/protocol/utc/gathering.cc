#include "protocol/utc/gathering.h"

#include <utility>

namespace sc {
namespace {

// The first may be a reload. If it isn't, the next measurement may reach back to it.
constexpr int kChangesNeeded = 2;

// What chronyd's replies may lose of it.
Duration rounding_of(Duration value) { return abs(value) / (1 << 22); }

}  // namespace

void Gathering::on_source(uint32_t index, const SourceReply& source) {
  if (!source.listed) return;
  if (!source.newest) {
    sources_[index] = {.id = source.id, .seen = true};
    return;
  }
  const auto known = sources_.find(index);
  if (known == sources_.end()) return;
  Source& one = known->second;
  if (one.id != source.id) {
    sources_.erase(known);
    return;
  }
  const bool changed = std::exchange(one.newest, source.newest) != source.newest;
  if (std::exchange(one.seen, true) && changed)
    one.changes = std::min(one.changes + 1, kChangesNeeded);
}

void Gathering::follow(Duration correction, Duration taken_off, const WallReading& clock) {
  const Course now{clock.wall - clock.adjusted, clock.adjusted + correction + taken_off};
  const auto before = std::exchange(course_, now);
  if (!before || abs(now.raw - before->raw) > kLongestLull) {
    sources_.clear();
  } else if (abs(now.ahead - before->ahead) >
             kNotableMove + rounding_of(correction) + rounding_of(taken_off)) {
    for (auto& [index, source] : sources_) source = {.id = source.id};
  }
}

void Gathering::on_unsynchronized(Duration correction, const WallReading& clock) {
  if (std::exchange(update_, std::nullopt)) sources_.clear();
  follow(correction, 0ns, clock);
}

bool Gathering::vouches_for(const Tracking& tracking, const WallReading& clock,
                            uint32_t oscillator_ppm) {
  follow(tracking.correction, tracking.taken_off, clock);
  const auto& measurement = tracking.measurement;
  const auto before = std::exchange(update_, tracking.updated);
  const bool is_first = tracking.interval == 0ns && (!before || before == update_);
  if (is_first && !measurement) return false;  // the selected source has yet to be asked for
  const auto sources = std::exchange(sources_, {});
  const auto was_measured = [&](const auto& entry) {
    return entry.second.id == measurement->source && entry.second.changes == kChangesNeeded &&
           entry.second.newest == measurement->ahead;
  };
  return is_first && std::ranges::any_of(sources, was_measured) &&
         abs(measurement->ahead - tracking.taken_off) <=
             measurement->error + kNotableMove + measurement->age / 1'000'000 * oscillator_ppm;
}

}  // namespace sc
