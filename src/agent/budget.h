#pragma once

// How many requests a host may send, and when. A healthy one averages two for each poll period.
//
// The width that counts is the worst, so requests go where the span is wider than usual. On a
// jittery path a host whose edges are good leaves out a round's second request, and sends more when
// they are bad. On a quiet one it starts the next round sooner. Faults have an allowance of their
// own, so that none adds more than a quarter.

#include <algorithm>
#include <cmath>

#include "time/units.h"

namespace sc {

// `excess` is the span's half-width less that of a perfect exchange, and `drift` is what it gains
// in a poll period.
class Budget {
 public:
  // `polls` have passed since the last round. Returns the factor by which this one is longer.
  double begin_round(double polls, bool servers_busy) {
    allowance_ = std::min(allowance_ + 0.5, servers_busy ? 1.0 : kFullAllowance);
    most_saved_ = servers_busy ? 2 : kMostSaved;
    savings_ =
        std::min(savings_ + 2 * std::clamp(polls, 0.0, 1.25), most_saved_ + (servers_busy ? 2 : 0));
    return 1 + std::max(-savings_ / kMostSaved - 0.25, 0.0) * kMostSlowdown;
  }
  // Returns the share of a poll period by which the next round should come sooner.
  double end_round(Duration half_width, Duration excess, Duration drift) {
    usual_excess_ +=
        (std::clamp(excess, 0ns, 2 * usual_excess_ + kLeastExcess) - usual_excess_) / 32;
    if (usual_width_ == 0ns || std::chrono::abs(half_width - usual_width_) > drift * 3 / 4)
      usual_width_ = half_width;
    const double over = 1.0 * (half_width - usual_width_ - kOrdinary * price()) / drift;
    usual_width_ += (half_width - usual_width_) / (over > 0 ? 16 : 8);
    return savings_ > -kMostSaved ? std::clamp(over, 0.0, 0.5) : 0;
  }
  // What to expect before there is experience. Edges improve until luck and drift balance.
  void calibrate(Duration lateness, Duration drift) {
    usual_excess_ =
        std::chrono::duration_cast<Duration>(0.8 * drift * std::sqrt(1.0 * lateness / drift));
  }

  // The less there is to spend, the worse a span must be.
  bool can_spare(Duration excess) const {
    return excess < std::max(usual_excess_, kLeastExcess) *
                        (savings_ > 0 ? 1.4 - savings_ / 32 : 0.9 + price() / 2);
  }
  bool affords_extra(Duration excess) const {
    return !can_spare(excess) && savings_ > -most_saved_;
  }
  void spend() { savings_ = std::max(savings_ - 1, -kMostSaved - 2); }

  // Pays for a request that stands in for one that failed. One that `must` go is paid for later.
  bool buy_follow_up(bool must = false) {
    if (allowance_ < 1 && !must) return false;
    allowance_ = std::max(allowance_ - 1, -kMostSaved);
    return true;
  }

 private:
  static constexpr double kFullAllowance = 3;
  static constexpr double kMostSaved = 16;  // or owed
  static constexpr double kMostSlowdown = 0.08;
  static constexpr Duration kOrdinary = 5us;  // widths vary so much anyway
  static constexpr Duration kLeastExcess = 20us;

  double price() const { return 1 + std::max(-savings_, 0.0) / 4; }

  Duration usual_excess_{};  // both at the end of a round
  Duration usual_width_{};
  double savings_ = 0;
  double most_saved_ = kMostSaved;
  double allowance_ = kFullAllowance;
};

}  // namespace sc
