#pragma once

// What a server of release 0.3.0 had seen of the wall clock, as its file holds it.
//
// That file has no measurements. But it shows how far the wall clock has strayed from an even pace,
// and so how far others can have moved it behind chronyd. So an upgraded reference goes on voting
// while it gathers measurements, which takes two of chronyd's polls.

#include <deque>

#include "protocol/utc/tracking.h"

namespace sc {

class EarlierWatch {
 public:
  // Nothing unless chronyd has a measurement.
  std::optional<UtcSpan> utc(const Tracking& tracking, const WallReading& clock) const;

  void fields(auto& visit) {
    visit(wall_, chronyds_, corrections_, leaps_, last_reply_, leg_start_, leg_may_end_);
  }
  bool valid() const { return last_reply_.has_value(); }

 private:
  // Of one clock against the raw oscillator, in legs that run from one update of chronyd to the
  // next.
  struct Straying {
    Duration start{};  // how far it was ahead when the present leg began
    Duration last_gain{};
    Duration last_leg{};
    std::deque<Duration> furthest;  // in each leg, from where the pace of the one before led

    void fields(auto& visit) { visit(start, last_gain, last_leg, furthest); }
    bool valid() const { return last_leg > 0ns && !furthest.empty(); }
  };

  // A move by another shows in both of these.
  Straying wall_;
  Straying chronyds_;  // its time, less all that it has done to that
  Duration corrections_{};
  Duration leaps_{};
  std::optional<Duration> last_reply_;  // by the raw oscillator, as is the next
  Duration leg_start_{};
  bool leg_may_end_ = false;
};

}  // namespace sc
