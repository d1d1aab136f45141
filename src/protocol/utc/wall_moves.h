#pragma once

// How far others have moved the wall clock behind chronyd's back.
//
// chronyd fits a line through its measurements of the wall clock, and takes that clock to run
// evenly, apart from what chronyd itself does to it. So a step or a slew by anyone else is missing
// from its bound: wholly until it measures again, and partly until the measurements from before
// have left the fit. A leap second that the clock doesn't take is such a step too.

#include <deque>

#include "protocol/utc/tracking.h"

namespace sc {

class WallMoves {
 public:
  // chronyd drops its oldest measurements until the rest pass a runs test. A bend or a step that
  // stands out from the noise leaves four runs at most, which fails it from 12 measurements on.
  static constexpr size_t kUpdatesKept = 16;

  // For each reply. `is_update`: chronyd has measured since the last.
  void on_reply(const Tracking& tracking, bool is_update, const WallReading& clock);
  // UTC has stepped since the last reply, so the clock should have.
  void on_leap(Duration step) { leaps_ += step; }

  // What must be added to chronyd's bound.
  Duration unaccounted() const { return std::min(wall_.total(), believed_even_.total()); }

  void fields(auto& visit) {
    visit(wall_, believed_even_, corrections_, leaps_, last_reply_, leg_start_, leg_may_end_);
  }

 private:
  // How far one clock has strayed from an even pace, against the raw oscillator.
  class Straying {
   public:
    // The clock is `ahead` of the oscillator, `elapsed` into the current leg.
    void add(Duration ahead, Duration elapsed);
    void end_leg(Duration ahead, Duration elapsed);
    void start(Duration ahead) { start_ = ahead; }
    Duration total() const;

    void fields(auto& visit) { visit(start_, last_gain_, last_leg_, furthest_); }
    bool valid() const { return last_leg_ > 0ns && !furthest_.empty(); }

   private:
    Duration start_{};
    // The pace is what the clock gained in the last leg, over that leg's length.
    Duration last_gain_{};
    Duration last_leg_ = 1s;
    // For each leg, the furthest from where the pace of the one before would have led.
    std::deque<Duration> furthest_{0ns};
  };

  // A move by another shows in both. chronyd's own slews show in the first alone, and corrections
  // that it made between two of our requests in the second alone.
  Straying wall_;
  Straying believed_even_;  // chronyd's time, less all that chronyd has done to it

  Duration corrections_{};  // chronyd's, summed
  Duration leaps_{};
  std::optional<Duration> last_reply_;  // by the raw oscillator, as is the next
  Duration leg_start_{};
  bool leg_may_end_ = true;
};

}  // namespace sc
