#pragma once

// Plays a scenario on the product's own state machines, in simulated time. The same scenario gives
// the same run.

#include <functional>
#include <iosfwd>

#include "judge/report.h"
#include "protocol/cluster/status.h"

namespace sc::lab {

class Digest;

struct SimOptions {
  std::ostream* trace = nullptr;     // gets faults, events and changes of state
  Duration trace_every = 1s;         // between lines on every server; under 100 ms, frames too
  std::ostream* progress = nullptr;  // gets a line every few seconds of a long run
  Digest* digest = nullptr;          // gets every packet that is sent, and every page
  std::function<void(const ServerStatus&)>
      on_status;                   // of each server with time, about every second
  std::ostream* gauges = nullptr;  // gets a line of JSON on each site, four times a second
  size_t threads = 1;  // for a scenario whose sites play in parallel; the run is the same on any
};

Report simulate(const Scenario& scenario, const SimOptions& options = {});

// With few stamps, and few hosts where it has thousands, so that it plays in seconds.
Scenario thinned(Scenario scenario);

}  // namespace sc::lab
