#pragma once

// When, and to whom, a server passes on its sample of other clocks.

#include <vector>

#include "common/base/random.h"
#include "protocol/cluster/roster.h"
#include "protocol/recovery/other_clocks.h"

namespace sc {

class ClockGossip {
 public:
  ClockGossip(Member self, uint64_t seed) : self_(std::move(self)), random_(seed) {}

  void on_frames(LocalTime now) { framed_ = now; }
  // The steerer, and a few other members, one of which may be the next.
  std::vector<ServerId> due(const ClockSample& sample, const Roster& roster, ServerId steerer,
                            LocalTime now);

 private:
  Member self_;
  Random random_;
  LocalTime framed_;
  LocalTime next_;
  uint32_t operators_hearings_ = 0;
};

}  // namespace sc
