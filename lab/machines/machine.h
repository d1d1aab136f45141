#pragma once

// One machine's share of a run on separate machines: its agents, their load and the checks.

#include <string>
#include <vector>

#include "common/base/result.h"
#include "machines/record.h"

namespace sc::lab {

struct MachineOptions {
  std::string config;  // an agent's
  uint32_t hosts = 100;
  double stamps_per_s = 15'000;
  double commit_wait_percent = 1;
  bool site_scope = false;
  std::string region;  // empty: none
  double zipf = 1.1;
  double drift_ppm = 0;
  uint32_t seconds = 60;
  uint32_t ready_s = 60;
  std::string listen = "0.0.0.0:7350";
  std::vector<std::string> peers;
  bool survey = false;  // print a `survey_line` in each second

  // As `spanclock_open_scope` takes them. Empty where no stamps are made.
  PerScope<std::string> scopes() const { return {{"cluster", region, site_scope ? "site" : ""}}; }
};

// Measures from the first whole second after every host has a reading. SIGINT or SIGTERM ends it
// early, with the seconds so far.
Result<MachineRecord> run_machine(const MachineOptions& options);

}  // namespace sc::lab
