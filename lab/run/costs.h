#pragma once

// What a run cost, and how well the lab itself kept up.

#include "judge/judge.h"
#include "run/fleet.h"
#include "run/relay.h"
#include "run/stamper.h"
#include "run/storm.h"

namespace sc::lab {

// Of the cores that the run may use.
struct MachineTimes {
  Duration busy{};
  Duration stolen{};  // by a hypervisor
  Duration lab{};     // this process's part of `busy`
  unsigned cores = 0;

  static MachineTimes now(const Placement& placement);
};

// Running totals, which include the start-up.
struct Meters {
  CpuTimes cpu;
  uint64_t fsyncs = 0;
  RelayCounts relay;
  MachineTimes machine;
};

struct Usage {
  Meters before;
  Stamper::Counts stampers;
  Duration crowd_cpu{};  // of agents inside the lab's process
  Meters after;
  Storm::Counts storm;
  Duration host_hop{};
  Duration watch_period = kWatchPeriod;
};

// `hosts_per_process` is 0 for a crowd.
std::string describe_processes(uint32_t hosts_per_process, const Placement& placement);

// Adds the costs, the stamps reached, and a note wherever the lab fell short of the scenario.
void add_usage(const Usage& usage, const Scenario& scenario, RunFacts& facts);

}  // namespace sc::lab
