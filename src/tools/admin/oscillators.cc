#include "tools/admin/oscillators.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace sc {

Json rate_json(const PpmRange& rate) {
  if (!rate.measured()) return {};
  return {{"ppm", rate.center()},
          {"uncertainty_ppm", rate.on_scale() ? Json(rate.uncertainty()) : Json()}};
}

Json oscillator_json(const OscillatorRate& rate) {
  return {{"against_servers", rate_json(rate.to_servers)},
          {"against_wall_clock", rate_json(rate.to_wall)},
          {"out_of_bound", rate.out_of_bound}};
}

std::vector<std::string> oscillator_warnings(const ClusterView& view) {
  std::vector<std::string> warnings;
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status != nullptr && status->oscillator.out_of_bound)
      warnings.push_back(out_of_bound_text(member.name, status->oscillator));
  }
  return warnings;
}

// A host's own wall clock is no use for this: one that nothing corrects would show a rate of 0.
FleetRates fleet_rates(const ClusterView& view, const Census& census) {
  FleetRates fleet;
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    const PpmRange own = status != nullptr ? status->oscillator.to_wall : PpmRange{};
    const auto hosts = census.rates.find(member.id());
    if (!FleetRates::counts(own) || hosts == census.rates.end()) {
      fleet.incomplete = true;
      continue;
    }
    const auto& [range, incomplete] = hosts->second;
    fleet.incomplete |= incomplete;
    fleet.range.widen_to(own);
    if (range.measured())
      fleet.range.widen_to({range.least() + own.least(), range.most() + own.most()});
  }
  fleet.incomplete |= !census.complete() || std::ranges::any_of(census.hosts, [](const auto& host) {
    return host.verdict.troubles.has(Trouble::silent);
  });
  return fleet;
}

std::string fleet_rates_text(const ClusterView& view, const Census& census) {
  const auto [range, incomplete] = fleet_rates(view, census);
  if (!range.measured()) return "";
  return fmt::format("{} {:.0f} ppm of the servers' wall clocks{}; the bound is {}",
                     range.on_scale() ? "within" : "not within", std::ceil(range.furthest()),
                     incomplete ? ", but some aren't measured yet" : "",
                     view.roster.settings.oscillator_ppm);
}

Json fleet_rates_json(const ClusterView& view, const Census& census) {
  const auto [range, incomplete] = fleet_rates(view, census);
  if (!range.measured()) return {};
  return {{"least_ppm", range.least()}, {"most_ppm", range.most()}, {"complete", !incomplete}};
}

}  // namespace sc
