#pragma once

// Runs scenarios drawn from many seeds, each in a process of its own, so that a crash or a hang
// fails only its seed.

#include <cstdint>
#include <iosfwd>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/draft.h"

namespace sc::lab {

struct SwarmOptions {
  uint64_t first = 1;
  uint64_t seeds = 100;
  unsigned jobs = 1;
  std::ostream* log = nullptr;  // gets each failure as it is found, and progress
};

struct SwarmResult {
  std::map<uint64_t, std::vector<std::string>> failures;  // by seed; those of safety come first
  // The seeds in which reads were too wide by each known defect, which fails no seed.
  std::map<std::string, std::set<uint64_t>> known;
  std::map<std::string, uint64_t> counts;  // of faults by kind, and of what the runs held
};

SwarmResult run_swarm(const SwarmOptions& options);

// The scenario of a seed. If it fails, without each fault that the failure doesn't need.
std::string explain_seed(uint64_t seed);

// The start of a failure's text, up to its figures.
std::string kind_of_failure(const std::string& failure);

}  // namespace sc::lab
