#pragma once

// Puts the machines' records together.

#include <string>
#include <vector>

#include "judge/severity.h"
#include "machines/record.h"

namespace sc::lab {

// Seconds since the Unix epoch in which a fault hit a site's hosts, and the 3 s after it.
struct Excused {
  std::string site;
  int64_t from = 0;
  int64_t to = 0;
};

struct FleetVerdict {
  bool passed = false;
  Severity worst = Severity::none;
  std::string text;
  std::string json;
};

// Widths count over the seconds that every record has. It passes with no violation in any record,
// and every healthy half-width at most `limit`.
FleetVerdict judge_machines(const std::vector<MachineRecord>& records,
                            const std::vector<Excused>& excused, Duration limit);

}  // namespace sc::lab
