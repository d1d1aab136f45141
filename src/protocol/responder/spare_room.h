#pragma once

// Whether a thread can afford follow-ups, which double its packets out and its work.

#include <algorithm>

#include "common/time/units.h"

namespace sc {

class SpareRoom {
 public:
  // The thread worked for the share `busy` of the last `over`, follow-ups included.
  void on_load(double busy, bool paced, Duration over) {
    lasted_ += over;
    const bool tight = paced || busy > (spare_ ? kMostLoad : kMostLoadToBegin);
    if (spare_ && tight) {
      // A limit of the network shows only once it is passed. So each try that soon fails puts off
      // the next for longer.
      rest_ = lasted_ < kTrial ? std::min(4 * rest_, kLongestRest) : kShortestRest;
    } else if (!tight && (spare_ || lasted_ < rest_)) {
      return;
    }
    spare_ = !tight;
    lasted_ = 0ns;
  }
  bool any() const { return spare_; }

 private:
  static constexpr double kMostLoad = 0.5;
  static constexpr double kMostLoadToBegin = 0.2;
  static constexpr Duration kTrial = 5s;
  static constexpr Duration kShortestRest = 250ms;
  static constexpr Duration kLongestRest = 1h;

  bool spare_ = false;
  Duration lasted_{};  // with follow-ups, or without them and with room for them
  Duration rest_ = kShortestRest;
};

}  // namespace sc
