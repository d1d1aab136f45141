#pragma once

// Turns the kernel's packet stamps, which are wall-clock time, into bounds on the counter. Pure.
//
// The wall clock is stepped and slewed, so it is sampled against the counter, and a stamp is placed
// between the two samples around it. Steps are seen exactly and end the history. For slews, the
// tighter of two bounds is used:
// - no slew passes kFastestSlew, which the kernel ensures;
// - between two samples, the clock isn't slewed past kGentleSlew in *both* directions. A slew of
//   any speed in one direction shows in full in the later sample.
// Once a sample shows such a slew, only the first is used for a while.

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time/units.h"

namespace sc {

struct WallSample {
  Duration wall{};    // CLOCK_REALTIME
  Duration before{};  // the machine's counter, read just before it
  Duration after{};   // and just after
  int64_t steps = 0;  // changes whenever the wall clock is stepped
};

class WallHistory {
 public:
  // Each is one part in so many.
  static constexpr int64_t kFastestSlew = 4;    // 10% of tick and 12.5% of PLL
  static constexpr int64_t kGentleSlew = 1000;  // 500 ppm each of frequency and adjtime

  void add(const WallSample& next);
  void clear() { count_ = 0; }

  // The machine's counter at the stamp was at most this. It needs a sample from after the stamp.
  Duration no_earlier(Duration stamp) const;

 private:
  static constexpr size_t kKept = 128;
  static constexpr Duration kSpacing = 500us;  // closer samples are thinned out
  static constexpr Duration kFastSlewLasts = 64s;

  // `age` 0 is the newest.
  const WallSample& sample(size_t age) const { return ring_[(newest_ + kKept - age) % kKept]; }
  // The age of the newest sample before `stamp`, or `count_`.
  size_t age_before(Duration stamp) const;
  // The slew that is assumed not to be passed in both directions.
  int64_t assumed_slew() const {
    return sample(0).after < fast_slew_until_ ? kFastestSlew : kGentleSlew;
  }

  Duration fast_slew_until_ = Duration::min();
  std::array<WallSample, kKept> ring_{};
  size_t newest_ = 0;
  size_t count_ = 0;
};

}  // namespace sc
