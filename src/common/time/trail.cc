#include "common/time/trail.h"

#include <algorithm>
#include <limits>

namespace sc {
namespace {

PackedTrail::Edge packed(Duration first_inward, Duration last_outward) {
  constexpr int64_t kMost = std::numeric_limits<uint8_t>::max();
  const int64_t inward = std::min(first_inward / PackedTrail::kUnit, kMost);
  const int64_t outward =
      (std::max(last_outward, 0ns) + PackedTrail::kUnit - 1ns) / PackedTrail::kUnit;
  if (inward <= 0 || outward > kMost) return {};
  return {static_cast<uint8_t>(inward), static_cast<uint8_t>(outward)};
}

}  // namespace

Course Course::after(Duration ticks) const {
  const auto left = [ticks](int32_t lasts) {
    return static_cast<int32_t>(std::max<int64_t>(lasts - ticks.count(), 0));
  };
  return {per_tick, left(earliest_lasts), left(latest_lasts)};
}

// T at any fixed time ago keeps to the rate limits, as T does.
Trail Trail::at(LocalTime ticks, const Rates& rates) const {
  const Duration since = ticks - as_of;
  return {ticks, aged(first, since, since, rates), aged(last, since, since, rates)};
}

// The lower edge takes the most ticks to reach its end, and the upper one the fewest. Each starts
// far enough out that it never widens faster than a span does, and so bends outward at its end.
SpanOnCourse Trail::delayed(const Era& era, const Rates& rates) const {
  const auto [fewest, most] = ticks_in_delay(era);
  const Duration lower =
      std::max(last.earliest - first.earliest, rates.cluster_per_tick.slow.up(most));
  const Duration upper =
      std::min(last.latest - first.latest, rates.cluster_per_tick.fast.down(fewest));
  return {{last.earliest + kDelay - lower, last.latest + kDelay - upper},
          {{{lower.count(), most.count()}, {upper.count(), fewest.count()}},
           static_cast<int32_t>(most.count()),
           static_cast<int32_t>(fewest.count())}};
}

Trail PackedTrail::unpacked(const Estimate& learned, const Rates& rates) const {
  const Span& span = learned.span;
  return {
      learned.as_of,
      {span.earliest - rates.cluster_per_real.most(kDelay) + earliest.first_inward * kUnit,
       span.latest - rates.cluster_per_real.least(kDelay) - latest.first_inward * kUnit},
      {span.earliest - earliest.last_outward * kUnit, span.latest + latest.last_outward * kUnit}};
}

// The outer of two lines bends outward, so a chord between any two of its points holds.
PackedTrail Track::trail(const Answer& answer, LocalTime received, LocalTime replying,
                         const Era& era, const Rates& rates) const {
  const auto [fewest, most] = ticks_in_delay(era);
  if (std::min(received, replying) - most < from || std::max(received, replying) > until) return {};
  const auto at = [this](LocalTime ticks) { return hull(past.at(ticks), held.at(ticks)); };
  const Span given{answer.earliest_at_reply, answer.latest_at_receipt};
  const Span by_rates = PackedTrail{}.unpacked({.span = given}, rates).first;
  return {
      packed(at(replying - most).earliest - by_rates.earliest,
             given.earliest - at(replying).earliest),
      packed(by_rates.latest - at(received - fewest).latest, at(received).latest - given.latest)};
}

}  // namespace sc
