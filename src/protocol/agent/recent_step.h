#pragma once

// Whether the host's wall clock has just stepped forward, which each request tells the servers.

#include "common/time/wall_steps.h"
#include "protocol/sync/service.h"

namespace sc {

class RecentStep {
 public:
  // Steps that came while the agent was away have no date, and bear nothing out.
  void observe(Duration sum, Duration unseen) { is_undated_ |= steps_.observe(sum, unseen) > 0ns; }

  // With the event that follows, on whichever oscillator that is.
  void date(LocalTime now) {
    if (std::exchange(is_undated_, false)) at_ = now;
  }

  WallClock report(LocalTime now) const {
    return at_ && abs(now - *at_) <= kStepsTogether ? WallClock::stepped : WallClock::steady;
  }

 private:
  WallSteps steps_;
  bool is_undated_ = false;
  std::optional<LocalTime> at_;
};

}  // namespace sc
