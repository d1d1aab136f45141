#pragma once

// True UTC, and the chronyds that servers ask for it.

#include "protocol/utc/reference.h"
#include "scenario/nodes.h"
#include "sim/agenda.h"

namespace sc::lab {

class References {
 public:
  explicit References(const Scenario& scenario);

  // True time when the machines are switched on. Unlike UTC, it goes on evenly from there.
  Duration first_date() const { return first_date_; }
  UtcTime utc(RealTime now) const;
  LeapList leap_list() const;

  // What a server's chronyd says, when the machine's wall clock reads `wall`.
  tl::expected<Tracking, ReferenceState> ask(const std::string& server, Duration wall, RealTime now,
                                             RunTime run_time) const;
  // Whether a fault has made it give a wrong answer, or none, at any time since `since`.
  bool lied(const std::string& server, RunTime since, RunTime now) const;
  bool failed(const std::string& server, RunTime since, RunTime now) const;

 private:
  const UtcPlan* plan_;
  Duration first_date_;
  uint64_t seed_;
};

}  // namespace sc::lab
