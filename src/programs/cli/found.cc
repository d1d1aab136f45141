#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "programs/cli/session.h"
#include "programs/cli/status_text.h"

namespace sc::cli {
namespace {

// The servers take the operator's word a moment before the first frame reaches them all.
void await_time(Session& session) {
  std::string missing;
  for (; !session.timed_out(); std::this_thread::sleep_for(kAskAgainAfter)) {
    const AdminResult view = session.run(Look{});
    if (!view && missing.empty()) missing = view.error().text;
    if (!view) break;
    const auto late = std::ranges::find_if(view->roster.members, [&](const Member& member) {
      return view->answered(member.id()) && !view->serves(member.id());
    });
    if (late == view->roster.members.end()) return;
    missing = fmt::format("{} gives no time yet{}", late->name, waits_text(*view));
  }
  stop(ExitCode::unavailable, "the cluster is founded, but {}",
       missing.empty() ? "the timeout left no time to see whether it gives time" : missing);
}

}  // namespace

void run_found(const AdminOptions& options) {
  Session session(options);
  const bool ran_before = session.era_seen() != 0;
  if (const Result<> kept = session.check_seen_is_kept()) {
    session.achieve(Found{ran_before});
  } else if (session.achieve(Look{}).era().id == 0) {
    stop(ExitCode::failed, "{}.", kept.error());
  }
  await_time(session);
  print_either(options.json, {{"founded", true}},
               "The cluster is founded, and its servers give time.\n"
               "Each host has it after its next sync: `spanclock wait --ready` waits for that.\n");
}

}  // namespace sc::cli
