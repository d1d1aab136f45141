#pragma once

// What one machine's hosts read, small enough to collect from a thousand machines.

#include <string>
#include <vector>

#include "time/units.h"

namespace sc::lab {

struct MachineRecord {
  struct Step {
    uint32_t half_width_ns = 0;
    uint32_t reads = 0;

    void fields(auto& visit) { visit(half_width_ns, reads); }
  };
  struct Second {
    std::vector<Step> steps;
    uint64_t refusals = 0;
    uint64_t requests = 0;  // of its agents to servers

    void fields(auto& visit) { visit(steps, refusals, requests); }
  };

  uint8_t version = 1;
  std::string site;
  uint32_t hosts = 0;
  int64_t first_second = 0;  // by the wall clock, since the Unix epoch
  std::vector<Second> seconds;
  uint64_t chains = 0;                      // messages from other machines
  Duration chain_slack = kLargestDuration;  // the least by which a read cleared one
  uint64_t order_violations = 0;
  uint64_t rate_violations = 0;

  void fields(auto& visit) {
    visit(version, site, hosts, first_second, seconds, chains, chain_slack, order_violations,
          rate_violations);
  }
  bool valid() const {
    return version == 1 && first_second >= 0 && first_second < kLargestDuration / 1s;
  }
};

}  // namespace sc::lab
