#include "run/options.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cmath>
#include <sstream>

namespace sc::lab {
namespace {

Result<> assign(toml::table& document, const std::string& assignment) {
  toml::table change;
  try {
    change = toml::parse(assignment);
  } catch (const toml::parse_error& error) {
    return fail("--set {}: {}; write it as in the file, such as settings.poll_ms=100", assignment,
                error.description());
  }
  for (auto&& [key, value] : change) {
    toml::table* present = document[key].as_table();
    if (present == nullptr || !value.is_table()) {
      document.insert_or_assign(key, value);
      continue;
    }
    for (auto&& [inner_key, inner] : *value.as_table()) present->insert_or_assign(inner_key, inner);
  }
  return {};
}

Result<Scenario> load_assigned(const std::string& path,
                               const std::vector<std::string>& assignments) {
  toml::table document;
  try {
    document = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return fail("{}: {}", path, error.description());
  }
  for (const std::string& assignment : assignments) {
    if (auto done = assign(document, assignment); !done) return tl::unexpected(done.error());
  }
  std::ostringstream text;
  text << document;
  return parse_scenario(text.str(), path + " with --set");
}

uint64_t count_hosts(const Scenario& scenario) {
  uint64_t hosts = 0;
  for (const Site& site : scenario.sites) hosts += site.hosts;
  return hosts;
}

// Whatever was not nothing stays something.
double scaled_count(double count, double factor) {
  return count == 0 ? 0 : std::max(1.0, std::round(count * factor));
}

std::string scale(Scenario& scenario, double factor) {
  const uint64_t hosts = count_hosts(scenario);
  for (Site& site : scenario.sites) {
    site.hosts = static_cast<uint32_t>(scaled_count(site.hosts, factor));
  }
  scenario.load.stamps_per_s *= factor;
  for (Fault& fault : scenario.faults) {
    fault.requests_per_s *= factor;
    if (fault.target.kind == Target::Kind::hosts && !fault.target.percent) {
      fault.target.count = scaled_count(fault.target.count, factor);
    }
  }
  return fmt::format("hosts, stamps and storms were scaled by {}: {} hosts ran, not {}", factor,
                     count_hosts(scenario), hosts);
}

}  // namespace

Result<Scenario> load_with_overrides(const std::string& path, const Overrides& overrides,
                                     std::vector<std::string>& notes) {
  // The file by itself comes first, so that its errors name its own lines.
  Result<Scenario> scenario = load_scenario(path);
  if (scenario && !overrides.assignments.empty()) {
    scenario = load_assigned(path, overrides.assignments);
    notes.push_back(
        fmt::format("changed from the file: {}", fmt::join(overrides.assignments, ", ")));
  }
  if (!scenario) return scenario;
  scenario->seed = overrides.seed.value_or(scenario->seed);
  if (overrides.scale != 1) notes.push_back(scale(*scenario, overrides.scale));
  return scenario;
}

}  // namespace sc::lab
