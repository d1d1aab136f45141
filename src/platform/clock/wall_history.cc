#include "platform/clock/wall_history.h"

#include <algorithm>

#include "common/base/check.h"

namespace sc {
namespace {

// Bounds on the counter's advance while the wall clock advances by `wall` >= 0. The spare
// nanoseconds cover each clock's rounding.
Duration shortest(Duration wall) { return wall - wall / (WallHistory::kFastestSlew + 1) - 3ns; }
Duration longest(Duration wall) { return wall + wall / (WallHistory::kFastestSlew - 1) + 3ns; }

// Whether the kernel had no other line between the two samples.
bool adjoin(const std::optional<WallLine>& last, const std::optional<WallLine>& next) {
  return last && next && (last == next || next->count - last->count == WallLine::kNext);
}

Duration on_line_of(const WallSample& sample, Duration stamp) {
  return sample.after + scaled(stamp - sample.wall, sample.line.value().counter_per_wall) + 3ns;
}

}  // namespace

void WallHistory::add(const WallSample& next) {
  if (count_ > 0 && (!next.steps || next.steps != sample(0).steps)) clear();
  if (count_ > kFresh && sample(kFresh - 2).after - sample(kFresh).after <= kSpacing) {
    for (size_t age = kFresh - 1; age > 0; --age) ring_[index_of(age)] = sample(age - 1);
  } else {
    newest_ = (newest_ + 1) % kKept;
    count_ = std::min(count_ + 1, kKept);
  }
  ring_[newest_] = next;
}

size_t WallHistory::age_before(Duration stamp) const {
  check(count_ > 0, "the wall clock was sampled after the stamp");
  size_t age = 0;
  while (age < count_ && sample(age).wall >= stamp) ++age;
  return age;
}

// The old line stays in force while the kernel works out the next. If that is slower, and the
// kernel was held up meanwhile, the wall clock goes back with no step. So a packet may have come
// after samples that are above its stamp.
Duration WallHistory::no_earlier(Duration stamp) const {
  const size_t before = age_before(stamp);
  for (size_t age = 0; age + 1 < before; ++age) {
    const WallSample& next = sample(age);
    const WallSample& last = sample(age + 1);
    if (adjoin(last.line, next.line) && on_line_of(next, stamp) >= last.before)
      return std::max(std::min(on_line_of(next, stamp), next.after), last.after);
  }
  return place_after(before, stamp);
}

// A packet from before the history may have any stamp at all. But no result is below the oldest
// sample, so it is late for that packet too.
Duration WallHistory::place_after(size_t age, Duration stamp) const {
  if (age == 0) return sample(0).after;
  const WallSample& next = sample(age - 1);
  if (age == count_) return next.after;
  const WallSample& last = sample(age);
  if (adjoin(last.line, next.line))
    return std::clamp(std::max(on_line_of(last, stamp), on_line_of(next, stamp)), last.after,
                      std::max(last.after, next.after));
  const Duration from_last = last.after + longest(stamp - last.wall);
  const Duration from_next = next.after - shortest(next.wall - stamp);
  return std::max(last.after, std::min({from_last, from_next, next.after}));
}

}  // namespace sc
