#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/session.h"
#include "cli/status_text.h"

namespace sc::cli {
namespace {

// The servers take the operator's word a moment before the first frame reaches them all.
AdminResult await_time(Session& session) {
  std::string missing = "the servers no longer answer";
  for (; !session.timed_out(); std::this_thread::sleep_for(kAskAgainAfter)) {
    AdminResult view = session.run(Look{});
    if (!view) break;
    const auto late = std::ranges::find_if(view->roster.members, [&](const Member& member) {
      return view->status_of(member.id()) != nullptr && !view->serves(member.id());
    });
    if (late == view->roster.members.end()) return view;
    missing = fmt::format("{} gives no time yet{}", late->name, waits_text(*view));
  }
  return tl::unexpected(
      AdminError{AdminError::Kind::timed_out, "the cluster is founded, but " + missing});
}

}  // namespace

ExitCode run_found(const AdminOptions& options) {
  auto session = Session::open(options);
  if (!session) return complain(ExitCode::bad_input, session.error());
  const AdminResult view =
      session->run(Found{session->era_seen() != 0}).and_then([&](const auto& /*before*/) {
        return await_time(*session);
      });
  if (!view) return complain(view.error());
  if (options.json) {
    print_json({{"founded", true}});
  } else {
    say("The cluster is founded, and its servers give time.\n"
        "Each host has it after its next sync: `spanclock wait --ready` waits for that.");
  }
  return ExitCode::ok;
}

}  // namespace sc::cli
