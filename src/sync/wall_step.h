#pragma once

// A frozen machine may lose the time on its counter, and have its wall clock set forward
// afterwards. That can strike a whole site at once, which no vote among its servers would catch.
// The step looks like any other correction, until another node puts the time just where the wall
// clock does.

#include <optional>
#include <utility>

#include "time/span.h"

namespace sc {

class WallStep {
 public:
  // `wall` is the node's wall clock as its counter read `now`.
  void observe(LocalTime now, Duration wall) {
    const auto before = std::exchange(last_, std::pair{now, wall});
    if (!before) return;
    const Duration counted = now - before->first;
    const Duration step = wall - before->second - counted;
    if (step < kLeast + std::chrono::abs(counted) / 8) return;  // a slew reaches 8.3%
    step_ = std::min(size(now) + std::min(step, kMost), kMost);
    until_ = now + kWatchFor;
  }

  // Whether another node's span is ahead of this one's, but by no more than the step. It may be
  // older than the step, since its request waited while the machine was frozen.
  bool may_explain(const Span& own, const Span& other, LocalTime now) const {
    return other.earliest > own.latest && other.earliest <= corrected(own, now).latest;
  }
  // Whether it is ahead by just about the step.
  bool explains(const Span& own, const Span& other, LocalTime now) const {
    return may_explain(own, other, now) && other.latest >= corrected(own, now).earliest;
  }

 private:
  Duration size(LocalTime now) const { return now < until_ ? step_ : 0ns; }
  Span corrected(const Span& own, LocalTime now) const {
    const Duration step = size(now);
    return Span{own.earliest + step, own.latest + step}.padded(step / 8);
  }

  static constexpr Duration kLeast = 1ms;
  static constexpr Duration kMost = 365 * 24h;
  static constexpr Duration kWatchFor = 3s;  // every host and peer has been heard by then

  std::optional<std::pair<LocalTime, Duration>> last_;
  Duration step_{};
  LocalTime until_ = LocalTime::min();
};

}  // namespace sc
