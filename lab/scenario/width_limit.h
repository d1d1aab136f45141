#pragma once

// A [[limit]] of a scenario file: how wide any read may be, by scope, site and seconds.

#include <cstdint>
#include <vector>

#include "protocol/cluster/scope_table.h"

namespace sc {
class Table;
}

namespace sc::lab {

struct Scenario;

struct WidthLimit {
  Scope scope = Scope::cluster;
  std::vector<uint32_t> sites;  // into Scenario::sites
  int64_t from = 0;             // the first second
  int64_t to = 0;               // the one after the last
  double ms = 0;                // at `from`
  double ms_per_s = 0;

  // The most that it allows at any time in that second.
  double ms_in(int64_t second) const;
};

// Needs the scenario's duration, sites, regions and load. Errors come out of Table::finish.
WidthLimit read_width_limit(const Table& table, const Scenario& scenario);

}  // namespace sc::lab
