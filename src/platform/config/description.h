#pragma once

// The cluster description that `spanclock init` takes. docs/configuration.md has the format.

#include <map>
#include <string>
#include <vector>

#include "platform/config/host_names.h"
#include "platform/config/table.h"
#include "protocol/cluster/roster.h"

namespace sc {

// The default keeps its ratio, so that setting the oscillators' bound alone is enough.
inline uint32_t usual_slew_ppm(uint32_t oscillator_ppm) { return (oscillator_ppm * 3 + 1) / 2; }

// Reads a [settings] table, and leaves keys that it doesn't know for the caller to read.
// `sites` are those that `anchor_sites` may name. Errors come out of `Table::finish`.
Settings read_settings(const Table& table, const std::vector<std::string>& sites);

// Reads the [[region]] tables of `top`, which may name `sites`.
std::vector<Region> read_regions(const Table& top, const std::vector<std::string>& sites);

// Without case, spaces and punctuation, in which spellings of one name differ.
std::string bare_name(std::string name);

struct Description {
  Roster roster;
  std::vector<std::string> sites;  // all that have hosts, with or without servers
  HostNames host_names;
  // By a server's name. Only `init` looks at them, so the cluster doesn't keep them.
  std::map<std::string, std::string> zones;
};

// Resolves the servers' host names, and validates the roster.
Result<Description> load_description(const Path& file);

}  // namespace sc
