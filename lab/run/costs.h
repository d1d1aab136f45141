#pragma once

// What a run cost, and how well the lab itself kept up.

#include "judge/judge.h"
#include "run/fleet.h"
#include "run/relay.h"
#include "run/stampers.h"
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
  Stampers::Counts stampers;
  Meters after;
  Storm::Counts storm;
  Duration host_hop{};
};

std::string describe_processes(uint32_t hosts_per_process, const Placement& placement);

// Adds the costs, the stamps reached, and a note wherever the lab fell short of the scenario.
void add_usage(const Usage& usage, const Scenario& scenario, RunFacts& facts);

}  // namespace sc::lab
