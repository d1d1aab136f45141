#include "platform/clock/wall_history.h"

#include <algorithm>

#include "common/base/check.h"

namespace sc {
namespace {

// Bounds on the counter's advance while a wall clock, slewed by at most one part in `parts`,
// advances by `wall` >= 0. The spare nanoseconds cover each clock's rounding.
Duration shortest(Duration wall, int64_t parts) { return wall - wall / (parts + 1) - 3ns; }
Duration longest(Duration wall, int64_t parts) { return wall + wall / (parts - 1) + 3ns; }

bool slewed_hard(const WallSample& last, const WallSample& next) {
  const Duration wall = next.wall - last.wall;
  return longest(wall, WallHistory::kGentleSlew) + 1us < next.before - last.after ||
         shortest(wall, WallHistory::kGentleSlew) - 1us > next.after - last.before;
}

}  // namespace

void WallHistory::add(const WallSample& next) {
  if (count_ > 0 && next.steps != sample(0).steps) clear();
  if (count_ > 0 && slewed_hard(sample(0), next)) fast_slew_until_ = next.after + kFastSlewLasts;
  if (count_ < 2 || next.after - sample(1).after > kSpacing) {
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

// A packet from before the history may have any stamp at all. But no result is below the oldest
// sample, so it is late for that packet too.
Duration WallHistory::no_earlier(Duration stamp) const {
  const size_t age = age_before(stamp);
  if (age == 0) return sample(0).after;
  const WallSample& next = sample(age - 1);
  if (age == count_) return next.after;
  const WallSample& last = sample(age);
  const auto from_last = [&](int64_t slew) {
    return last.after + longest(stamp - last.wall, slew);
  };
  const auto from_next = [&](int64_t slew) {
    return next.after - shortest(next.wall - stamp, slew);
  };
  // Going by `last` fails only if the wall clock was held back hard after it, and going by `next`
  // only if it was hurried hard before it.
  const Duration one_way = std::max(from_last(assumed_slew()), from_next(assumed_slew()));
  return std::max(last.after, std::min({one_way, from_last(kFastestSlew), from_next(kFastestSlew),
                                        next.after}));
}

}  // namespace sc
