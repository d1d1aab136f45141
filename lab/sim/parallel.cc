#include "sim/parallel.h"

#include <algorithm>

#include "scenario/situation.h"

namespace sc::lab {
namespace {

constexpr uint64_t kFewestHostsByDefault = 100'000;
// With less, threads would do little but wait for each other.
constexpr Duration kShortestLink = 50us;

bool wants_parallel(const Scenario& scenario) {
  uint64_t hosts = 0;
  for (const Site& site : scenario.sites) hosts += site.hosts;
  return scenario.sites.size() > 1 &&
         scenario.machines.parallel.value_or(hosts >= kFewestHostsByDefault);
}

// The shortest that each link ever is.
Lookahead shortest_delays(const Scenario& scenario) {
  const Situation calm = calm_situation(scenario, {});
  Lookahead delays(calm.sites, std::vector<Duration>(calm.sites, kEndOfTime));
  for (SiteIndex from = 0; from < calm.sites; ++from) {
    for (SiteIndex to = 0; to < calm.sites; ++to) {
      if (from != to) delays[from][to] = calm.path(from, to).delay;
    }
  }
  for (const Fault& fault : scenario.faults) {
    for (size_t way = 0; fault.delay && way < 2; ++way) {
      Duration& delay = delays[fault.between.at(way)][fault.between.at(1 - way)];
      delay = std::min(delay, fault.delay->at(way));
    }
  }
  return delays;
}

bool makes_clocks_wild(const Fault& fault, const Settings& settings) {
  return fault.action == Action::freeze ||
         (fault.action == Action::jump && fault.clock == WhichClock::all) ||
         (fault.action == Action::drift && std::abs(fault.ppm) > settings.oscillator_ppm);
}

}  // namespace

// In all but the last, what happens in one site bears on another in the same instant.
std::optional<std::string_view> bar_to_parallel(const Scenario& scenario) {
  if (!wants_parallel(scenario)) return std::nullopt;
  if (scenario.expect.leeway) return "the leeway";
  if (scenario.load.remote_reads_per_s > 0) return "remote reads";
  if (scenario.expect.listed_doubts) return "the lists of doubtful windows";
  if (!scenario.utc.references.empty()) return "references for UTC";
  for (const Fault& fault : scenario.faults) {
    if (fault.action == Action::cap) return "a cap on packets";
    if (makes_clocks_wild(fault, scenario.settings)) return "a fault of all of a node's clocks";
  }
  for (const std::vector<Duration>& delays : shortest_delays(scenario)) {
    if (std::ranges::min(delays) < kShortestLink) return "a link of under 0.05 ms";
  }
  return std::nullopt;
}

Lookahead lookahead_of(const Scenario& scenario) {
  if (!wants_parallel(scenario) || bar_to_parallel(scenario)) return {};
  return shortest_delays(scenario);
}

}  // namespace sc::lab
