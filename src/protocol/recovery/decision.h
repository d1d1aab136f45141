#pragma once

// Whether the steerer goes on, waits, or begins a new era, and where that begins.
//
// No era begins ahead of the *date*: the servers' furthest wall clock, plus any lead that their
// disks record. So an era that restored disks have missed kept to the date too, and the date is
// above all its reads once they have ended. Evidence to the contrary is an objection, which is
// waited out. Disks that are the last ones written need no wall clock: their *bound* is above every
// read that known frames allow. docs/safety.md has the argument.

#include <variant>

#include "protocol/cluster/status.h"
#include "protocol/recovery/stall.h"
#include "protocol/steering/frame.h"

namespace sc {

struct GoOn {};
// What is missing may come at any moment, so there is nothing to tell an operator yet.
struct Listen {};
struct BeginEra {
  // What an operator has vouched for, beyond the reads of the last era.
  enum class Link : uint8_t {
    none,
    wall_clocks,  // they have carried its time on to `start`
    named_time,   // no scope's time has passed `start`
  };

  ClusterTime start;  // above all reads of earlier eras
  Link link = Link::none;
};
using Step = std::variant<GoOn, Listen, Wait, BeginEra>;

Step decide(const Frame& last, const Settings& settings, const Stall& stall);

// How long an unattended era takes, once the servers are back. A short outage adds up to
// SavedHorizon::kAhead.
Duration least_wait_for_era(const Settings& settings);

// Rounded up. 0 if no era is on its way.
uint32_t seconds_to_era(const Step& step);

}  // namespace sc
