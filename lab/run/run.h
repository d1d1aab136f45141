#pragma once

// Runs a scenario on real processes.

#include "judge/judge.h"
#include "protocol/cluster/status.h"
#include "run/options.h"
#include "run/stampers.h"

namespace sc::lab {

// Follows a run as it happens, from the run's own thread.
class Spectator {
 public:
  virtual ~Spectator() = default;

  virtual void on_plan(const Testbed& /*testbed*/) {}
  virtual void on_start_up(const std::string& /*progress*/) {}
  // The measured time begins. Both stay valid until `on_end`, which then always follows.
  virtual void on_begin(const Testbed& /*testbed*/, const Stampers& /*stampers*/) {}
  virtual void on_second(RunTime /*now*/, const Judge& /*judge*/) {}
  virtual void on_strike(const Strike& /*strike*/) {}
  virtual void on_event(const Node& /*server*/, RunTime /*at*/, const Event& /*event*/) {}
  virtual void on_end() {}
};

// An error means that the run could not be made, or was interrupted: what the product does wrong
// is in the report. It takes over SIGINT, SIGTERM and SIGHUP, so call it before starting threads.
Result<Report> run_scenario(const Scenario& scenario, const RunOptions& options,
                            const Workspace& workspace, Spectator& spectator);

}  // namespace sc::lab
