#pragma once

// The second-best edge among sources that answer at different times.
//
// On a jittery path the best that a source has said lately, aged, beats what it says now. All lower
// edges age alike, and so do all upper ones, so the best of each kind stays the best. It is enough
// to keep that one with its source: when another source answers, the worse of the two is right even
// if one of them lies, and the caller's estimate keeps whatever has been proved that way.

#include <cstdint>

#include "common/time/span.h"

namespace sc {

class BestEdges {
 public:
  // An edge waits so long for a second. The result is right if one source at most is wrong within
  // any such time.
  static constexpr Duration kMemory = 2s;

  // Takes in `news`, and returns `held` narrowed by what that and an earlier edge of another source
  // prove together. The result may be crossed.
  Estimate add(uint64_t source, const Estimate& news, const Estimate& held, const Rates& rates);
  // `held`, narrowed by the edges that wait for a second source. It proves nothing.
  Span best(Span held, LocalTime now, const Rates& rates) const;
  // For a source that was found wrong, or has a new oscillator.
  void forget(uint64_t source);

 private:
  struct Best {
    uint64_t source = 0;  // 0: there is none
    Estimate said;
  };

  Best lower_;
  Best upper_;
};

}  // namespace sc
