#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "programs/cli/session.h"
#include "programs/cli/status_text.h"
#include "tools/admin/cuts.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

bool healthy(const ClusterView& view) {
  const auto well = [](const Serving& sum) {
    return sum.serving == sum.servers && sum.half_width < kPromisedHalfWidth;
  };
  const auto site_well = [&](const SiteSummary& site) { return site.votes_only || well(site); };
  return view.steerer() != nullptr && view.silent().empty() && summarize_waits(view).empty() &&
         bridges_in(view).empty() && std::ranges::all_of(summarize_sites(view), site_well) &&
         std::ranges::all_of(summarize_scopes(view), well);
}

bool healthy(const Census& census) {
  return census.complete() && census.missed_by.empty() &&
         std::ranges::none_of(census.hosts,
                              [](const HostRecord& host) { return host.verdict.troubles.acute(); });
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
    return view ? ExitCode::failed : exit_code_of(view.error());
  }
  print_either(json, status_json(*view, *census), status_text(*view, *census));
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
