#include "tools/admin/hosts.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "programs/cli/session.h"
#include "tools/admin/oscillators.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

// One host at a time, since a million of them as one JSON value would take gigabytes.
void print_hosts_json(const Census& census, const ClusterView& view,
                      const std::vector<std::string>& warnings) {
  std::string text = R"({"hosts":[)";
  for (const HostRecord& host : census.hosts) {
    if (&host != &census.hosts.front()) text += ',';
    text += json_text(host_json(host, view));
  }
  say(R"({}],"oscillators":{},"warnings":{}}})", text, json_text(fleet_rates_json(view, census)),
      json_text(warnings));
}

std::string hosts_text(const Census& census, const ClusterView& view) {
  std::vector<Row> rows{
      {"HOST", "SITE", "ADDRESS", "HALF-WIDTH", "OSCILLATOR", "HEARD", "VERSION", "KEY", "STATE"}};
  for (const auto& host : census.hosts) {
    const auto half_width = half_width_of(host, view);
    rows.push_back({host.last.card.name, host.last.card.site, host.last.from.text(),
                    half_width ? duration_text(*half_width) : "no time",
                    rate_text(host.last.rate.to_servers), duration_text(host.verdict.age) + " ago",
                    host.last.card.version, std::to_string(host.last.key),
                    fmt::format("{}", fmt::join(states_of(host), ", "))});
  }
  return table_text(rows);
}

bool lists(const Census& census, const std::string& name) {
  return std::ranges::any_of(census.hosts,
                             [&](const HostRecord& host) { return host.last.card.name == name; });
}

// Leaves in `census` only the hosts that were forgotten.
void forget(const HostsOptions& options, const CensusTarget& target, Census& census) {
  std::erase_if(census.hosts, [&](const HostRecord& host) {
    return options.forget_silent ? !host.verdict.troubles.has(Trouble::silent)
                                 : !host.forgettable() || !has(options.forget, host.last.card.name);
  });
  for (const std::string& name : options.forget) {
    if (lists(census, name)) continue;
    stop(ExitCode::failed,
         "no silent host is named '{}', so nothing was forgotten; a host can be forgotten once "
         "its agent has been stopped, or 20 s after that has died",
         name);
  }
  const auto ids = mapped(census.hosts, [](const auto& host) { return host.last.card.id; });
  if (const auto unanswered = or_stop(forget_hosts(target, ids), own_failure());
      !unanswered.empty())
    stop(ExitCode::unavailable, "no answer from {}; repeat this", fmt::join(unanswered, ", "));
}

}  // namespace

void run_hosts(const HostsOptions& options) {
  const bool forgetting = options.forget_silent || !options.forget.empty();
  Session session(options);
  if (!forgetting) session.only_read();
  const ClusterView view = session.achieve(Look{});
  const CensusTarget target = session.census_target(view);
  if (forgetting && target.keys.read_only) stop(ExitCode::failed, "{}", kKeyIsReadOnly);
  Census census = or_stop(take_census(target, options.all), own_failure());
  // A host that has left is in no trouble, and only the full list has it.
  if (!std::ranges::all_of(options.forget, [&](const auto& name) { return lists(census, name); }))
    census = or_stop(take_census(target, /*all=*/true), own_failure());
  const bool cut_short = !census.unanswered.empty();
  const auto lost = lost_sites(census, view.roster);
  for (const Member& member : view.silent()) census.unanswered.push_back(member.name);
  if (forgetting) forget(options, target, census);
  const auto warnings = census_warnings(census, view.roster);
  if (options.json) {
    print_hosts_json(census, view, warnings);
  } else if (forgetting) {
    say("Forgot {} host(s).", census.hosts.size());
  } else if (!census.hosts.empty()) {
    print(hosts_text(census, view));
  } else if (!lost.empty()) {
    say("The hosts of {} are unknown.", fmt::join(lost, ", "));
  } else if (!warnings.empty()) {
    print("The list is empty, but incomplete.\n");
  } else {
    print(options.all ? "No host has been heard.\n" : "No host is in trouble.\n");
  }
  for (const std::string& warning : warnings) warn(warning);
  if (cut_short || (!lost.empty() && !forgetting)) throw Stop(ExitCode::unavailable);
}

}  // namespace sc::cli
