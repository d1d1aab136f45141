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
  static constexpr Duration kMost = 365 * 24h;
  static constexpr Duration kSilence = 250ms;  // a round of the hosts' polls, by default
  // It ends this long after the step at most, since an idle server looks ten times a second.
  static constexpr Duration kSilentUntil = kSilence + 100ms;

  // `steps` is the sum of the wall clock's steps against the counter so far.
  void observe(LocalTime now, Duration steps) {
    const Duration step = steps - std::exchange(steps_, steps).value_or(steps);
    if (step < kLeast) return;
    last_ = std::min(step, kMost);
    step_ = std::min(size(now) + last_, kMost);
    at_ = now;
    spent_ = false;
  }
  // The server has taken its time afresh since the step, which can then explain nothing.
  void spend() { spent_ = true; }

  // Whether another node may yet show that a step made up for a freeze.
  bool recent(LocalTime now) const { return size(now) > 0ns; }
  // Whether the step is so recent that no other node has had its say. The server then tells nobody
  // the time, since one who asks may have no span with which to contradict it.
  bool unheard(LocalTime now) const { return size(now) > 0ns && now - at_ < kSilence; }
  // Whether another node's span is ahead of this one's, by just about the last step or all the
  // recent.
  bool explains(const Span& own, const Span& other, LocalTime now) const {
    const auto matches = [&](Duration step) {
      const Span corrected = Span{own.earliest + step, own.latest + step}.padded(step / 8);
      return !intersect(corrected, other).crossed();
    };
    return !spent_ && size(now) > 0ns && other.earliest > own.latest &&
           (matches(last_) || matches(step_));
  }

 private:
  Duration size(LocalTime now) const { return now >= at_ && now - at_ < kWatchFor ? step_ : 0ns; }

  static constexpr Duration kLeast = 1ms;
  static constexpr Duration kWatchFor = 3s;  // and one of the slowest

  std::optional<Duration> steps_;
  Duration last_{};
  Duration step_{};  // the sum of the recent ones
  LocalTime at_;
  bool spent_ = false;
};

}  // namespace sc
