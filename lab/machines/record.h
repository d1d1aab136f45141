#pragma once

// What one machine's hosts read, small enough to collect from a thousand machines.

#include <string>
#include <vector>

#include "common/time/scope.h"
#include "common/time/units.h"

namespace sc::lab {

// One step of a histogram.
struct Step {
  uint32_t top_ns = 0;
  uint32_t count = 0;

  void fields(auto& visit) { visit(top_ns, count); }
};

struct ScopeRecord {
  struct Second {
    std::vector<Step> half_widths;
    std::vector<Step> commit_waits;
    uint64_t refusals = 0;

    void fields(auto& visit) { visit(half_widths, commit_waits, refusals); }
  };

  ScopeId id = 0;
  std::vector<Second> seconds;              // none if the scope was not read
  uint64_t chains = 0;                      // messages from other machines of the scope
  Duration chain_slack = kLargestDuration;  // the least by which a read cleared one
  uint64_t order_violations = 0;
  uint64_t rate_violations = 0;

  bool sound() const { return order_violations + rate_violations == 0; }
  void fields(auto& visit) {
    visit(id, seconds, chains, chain_slack, order_violations, rate_violations);
  }
};

struct MachineRecord {
  uint8_t version = 3;
  std::string site;
  uint32_t hosts = 0;
  int64_t first_second = 0;        // by the wall clock, since the Unix epoch
  std::vector<uint64_t> requests;  // of its agents to servers, in each second
  PerScope<ScopeRecord> scopes;
  Duration widest_at_start{};  // from each host's first read until `first_second`

  void fields(auto& visit) {
    visit(version, site, hosts, first_second, requests, scopes, widest_at_start);
  }
  bool valid() const {
    for (const ScopeRecord& scope : scopes.all) {
      if (!scope.seconds.empty() && scope.seconds.size() != requests.size()) return false;
    }
    return version == 3 && first_second >= 0 && first_second < kLargestDuration / 1s;
  }
};

}  // namespace sc::lab
