#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "programs/cli/advice.h"
#include "programs/cli/fields.h"
#include "programs/cli/placements.h"
#include "programs/cli/session.h"
#include "programs/cli/status_text.h"
#include "tools/admin/cuts.h"
#include "tools/admin/expected.h"
#include "tools/admin/scopes.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

bool healthy(const ClusterView& view) {
  const auto well = [](const Serving& sum) { return sum.serving == sum.servers; };
  const auto site_well = [&](const SiteSummary& site) { return site.votes_only || well(site); };
  const auto settled = [](const OwnScope& scope) {
    return scope.steered && !scope.steering.changing;
  };
  return view.steerer() != nullptr && view.silent().empty() && summarize_waits(view).empty() &&
         bridges_in(view).empty() && std::ranges::all_of(summarize_sites(view), site_well) &&
         std::ranges::all_of(summarize_scopes(view), well) && !is_too_wide(view) &&
         std::ranges::all_of(own_scopes(view), settled);
}

bool healthy(const Census& census) {
  return census.complete() && census.missed_by.empty() &&
         std::ranges::none_of(census.hosts,
                              [](const HostRecord& host) { return host.verdict.troubles.acute(); });
}

// Refuses what `settings set` would.
std::vector<Place> places_to_try(const StatusOptions& options, const ClusterView& view) {
  const SettingsEdit edit = parse_settings({.places = options.places});
  if (edit.sites.empty()) return {};
  const auto sites = sites_of(view.roster);
  check_known(edit.sites, {sites.begin(), sites.end()});
  Roster placed = view.roster;
  edit.apply(placed.settings);
  or_reject(validate(placed, placed.members));
  or_reject(check_floors(placed.settings, measured_pairs(view)));
  Settings given;
  edit.apply(given);
  return given.places;
}

void show(const ClusterView& view, const Census& census, const StatusOptions& options) {
  Json json = status_json(view, census);
  std::string text = status_text(view, census);
  if (options.commit_waits) {
    const Geography geography = geography_of(view);
    const auto all = placements(view.roster, geography, places_to_try(options, view));
    json["commit_waits"] = placements_json(all, geography);
    text = placements_text(all, geography);
  }
  if (is_too_wide(view)) {
    for (const std::string& warning : geography_warnings(view.roster, measured_pairs(view))) {
      json["warnings"].push_back(warning);
      text += fmt::format("warning: {}\n", warning);
    }
  }
  print_either(options.admin.json, json, text);
}

ExitCode look_and_show(Session& session, const StatusOptions& options, const char* prelude = "") {
  const bool json = options.admin.json;
  const AdminResult view = session.run(Look{Survey::Extent::links});
  const auto census = view ? take_census(session.census_target(*view)) : Census{};
  std::fputs(prelude, stdout);
  if (!view || !census) {
    const std::string& error = view ? census.error() : view.error().text;
    if (json) print_json({{"steerer", nullptr}, {"error", error}});
    complain(error);
    return view ? own_failure() : exit_code_of(view.error());
  }
  show(*view, *census, options);
  const bool well = healthy(*view) && (options.servers_only || healthy(*census));
  return options.check && !well ? ExitCode::unhealthy : ExitCode::ok;
}

[[noreturn]] void watch(Session& session, const StatusOptions& options) {
  const bool redraw = !options.admin.json && isatty(STDOUT_FILENO) == 1;
  while (true) {
    const auto next = std::chrono::steady_clock::now() + options.interval;
    session.reload_keys();
    session.restart_timeout();
    look_and_show(session, options, redraw ? "\x1b[H\x1b[2J" : "");
    if (!options.admin.json) print("\n");
    std::this_thread::sleep_until(next);
  }
}

}  // namespace

void run_status(const StatusOptions& options) {
  Session session(options.admin);
  session.show_strays();
  if (options.watch) watch(session, options);
  if (const ExitCode code = look_and_show(session, options); code != ExitCode::ok) throw Stop(code);
}

}  // namespace sc::cli
