#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/text.h"
#include "cli/session.h"
#include "cli/status_text.h"

namespace sc::cli {
namespace {

bool healthy(const ClusterView& view) {
  return view.steerer() != nullptr &&
         std::ranges::all_of(summarize_sites(view), [](const SiteSummary& site) {
           return site.serving == site.servers && site.half_width < kPromisedHalfWidth;
         });
}

void show(const AdminResult& view, bool json) {
  if (view && json) {
    print_json(status_json(*view));
  } else if (view) {
    print(status_text(*view));
  } else if (json) {
    print_json({{"steerer", nullptr}, {"error", view.error().text}});
  }
}

[[noreturn]] void watch(Session& session, const StatusOptions& options) {
  const bool redraw = !options.admin.json && isatty(STDOUT_FILENO) == 1;
  while (true) {
    const auto next = std::chrono::steady_clock::now() + options.interval;
    session.restart_timeout();
    const AdminResult view = session.run(Look{});
    if (redraw) std::fputs("\x1b[H\x1b[2J", stdout);
    show(view, options.admin.json);
    if (!view) complain(view.error());
    if (!options.admin.json) print("\n");
    std::this_thread::sleep_until(next);
  }
}

}  // namespace

ExitCode run_status(const StatusOptions& options) {
  auto session = Session::open(options.admin);
  if (!session) return complain(ExitCode::bad_input, session.error());
  if (options.watch) watch(*session, options);
  const AdminResult view = session->run(Look{});
  show(view, options.admin.json);
  if (!view) return complain(view.error());
  return options.check && !healthy(*view) ? ExitCode::unhealthy : ExitCode::ok;
}

}  // namespace sc::cli
