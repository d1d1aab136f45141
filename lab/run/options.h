#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace sc::lab {

// What delays packets within a site whose network is slower than loopback.
enum class Lans : uint8_t { relay, endpoints };

// How a scenario is run, as opposed to what it says.
struct RunOptions {
  uint32_t hosts_per_process = 0;  // 0: one where the machine allows
  unsigned server_cores = 0;       // of each server's own; 0: servers share theirs
  bool crowd = false;              // the hosts run inside the lab: see crowd.h
  bool xdp = false;                // a crowd and its servers use AF_XDP
  std::optional<Lans> lans;        // by default the endpoints, if the run is large and they can
  std::string keep;                // a folder for the run's files, which then stay
  std::vector<std::string> notes;  // for the report
};

// Departures from a scenario file.
struct Overrides {
  std::optional<uint64_t> seed;
  std::vector<std::string> assignments;  // in TOML, such as "settings.poll_ms=100"
  double scale = 1;                      // of hosts, stamps and storms
};

// Adds a line to `notes` for each kind of departure.
Result<Scenario> load_with_overrides(const std::string& path, const Overrides& overrides,
                                     std::vector<std::string>& notes);

}  // namespace sc::lab
