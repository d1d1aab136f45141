#include "protocol/utc/gathering.h"

#include <utility>

namespace sc {
namespace {

// The first may be a reload, or a pulse that chronyd took earlier. If it is neither, the next
// measurement may reach back to it.
constexpr int kChangesNeeded = 2;

// What chronyd's replies may lose of it.
Duration rounding_of(Duration value) { return abs(value) / (1 << 22); }

// A chronyd that restarts unseen shows a copy of its samples, rounded to seven digits.
bool differ_in_seven_digits(Duration a, Duration b) {
  return abs(a - b) > abs(a) / 1'000'000 + 1ns;
}

// An offset that is too large for a pulse may have too few digits to change. An update changes
// these signs too, and so may a reload, for a pulse that lies at the edge of a second.
bool looks_new(const SourceReply& before, const SourceReply& now) {
  return abs(now.newest.value_or(0ns)) > 500ms &&
         (now.age < before.age || differ_in_seven_digits(before.error, now.error));
}

}  // namespace

void Gathering::on_source(uint32_t index, const SourceReply& source) {
  if (!source.listed) {
    sources_.erase(index);
    return;
  }
  Source& one = sources_[index];
  if (one.last.id != source.id || !source.newest) one = {.was_empty = !source.newest};
  const SourceReply before = std::exchange(one.last, source);
  if (!std::exchange(one.seen, true) || !source.newest) return;
  const bool is_updated = update_ || source.selected;
  // Samples with no noise differ only in age, which chronyd gives in whole seconds. A reload may
  // slip it by another.
  const Duration taken = course_.value_or(Course{}).raw - source.age;
  if (course_) one.oldest = std::min(one.oldest.value_or(taken), taken);
  const bool is_younger = taken - one.oldest.value_or(taken) > 2s + kLongestLull;
  if (!before.newest || differ_in_seven_digits(*before.newest, *source.newest) ||
      (one.was_empty && before.newest != source.newest) ||
      (!is_updated && (looks_new(before, source) || (one.was_empty && is_younger))))
    one.changes = std::min(one.changes + 1, kChangesNeeded);
}

std::optional<uint32_t> Gathering::index_of(uint64_t source) const {
  for (const auto& [index, one] : sources_) {
    if (one.last.id == source) return index;
  }
  return std::nullopt;
}

void Gathering::follow(Duration correction, Duration taken_off, const WallReading& clock) {
  const Course now{clock.wall - clock.adjusted, clock.adjusted + correction + taken_off};
  const auto before = std::exchange(course_, now);
  if (!before || abs(now.raw - before->raw) > kLongestLull) {
    sources_.clear();
  } else if (abs(now.ahead - before->ahead) >
             kNotableMove + rounding_of(correction) + rounding_of(taken_off)) {
    for (auto& [index, source] : sources_) source = {source.last, source.was_empty};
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
    return entry.second.last.id == measurement->source && entry.second.changes == kChangesNeeded;
  };
  return is_first && std::ranges::any_of(sources, was_measured) &&
         abs(measurement->ahead - tracking.taken_off) <=
             measurement->error + kNotableMove + rounding_of(tracking.taken_off) +
                 measurement->age / 1'000'000 * oscillator_ppm;
}

}  // namespace sc
