#pragma once

// How many requests a host may send. A healthy one averages two a round.
//
// On a jittery path, what an exchange gives is mostly luck. A host whose edges are good leaves out
// a round's second request, and spends what it has saved when they are bad. That cuts off the tail
// of its width. Faults have an allowance of their own, so that none adds over a quarter.

#include <algorithm>

#include "time/units.h"

namespace sc {

class Budget {
 public:
  // `excess` is always the span's half-width less that of a perfect exchange.

  // Returns the factor by which the round is longer, to pay off a debt.
  double begin_round(bool servers_busy) {
    allowance_ = std::min(allowance_ + 0.5, servers_busy ? 1.0 : kFullAllowance);
    extras_ = 0;
    const double slowdown = std::max(-savings_ / kMostOwed, 0.0) * kMostSlowdown;
    savings_ += 2 * slowdown;
    return 1 + slowdown;
  }
  void end_round(Duration excess) {
    usual_ += (std::clamp(excess, 0ns, 2 * usual_ + kLeastExcess) - usual_) / 16;
  }

  // Luck counts for more than the `drift` of a round.
  bool jittery(Duration drift) const { return usual_ > drift; }
  bool can_spare(Duration excess) const { return excess < threshold(); }
  void save() { savings_ = std::min(savings_ + 1, kMostSaved); }
  bool spend() {
    savings_ = std::max(savings_ - 1, -kMostOwed);
    return true;
  }
  // Pays for a request that would only narrow the span, if it is worth it.
  bool buy_extra(Duration excess) {
    if (can_spare(excess) || savings_ < 1 - kMostOwed || ++extras_ > kMostExtras) return false;
    spend();
    return true;
  }
  // The first answers after a start tell what is usual.
  void calibrate(Duration excess) { usual_ = std::max(excess, 0ns); }

  // Pays for a request that stands in for one that failed.
  bool buy_follow_up() {
    if (allowance_ < 1) return false;
    allowance_ -= 1;
    return true;
  }
  // A search of all servers can't wait, and is paid for afterwards.
  void owe_follow_up() { allowance_ = std::max(allowance_ - 1, -kFullAllowance); }

 private:
  static constexpr double kFullAllowance = 3;
  static constexpr double kMostSaved = 16;
  static constexpr double kMostOwed = 24;
  static constexpr double kMostSlowdown = 0.08;
  static constexpr int kMostExtras = 8;  // in a round
  static constexpr Duration kLeastExcess = 15us;

  // The less there is to spend, the worse a span must be.
  Duration threshold() const {
    return std::max(kLeastExcess,
                    std::chrono::duration_cast<Duration>(usual_ * (1.15 - savings_ / 48)));
  }

  Duration usual_{};  // at the end of a round
  double savings_ = 0;
  double allowance_ = kFullAllowance;
  int extras_ = 0;
};

}  // namespace sc
