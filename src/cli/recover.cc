#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/session.h"

namespace sc::cli {
namespace {

std::vector<std::string> silent_members(const ClusterView& view) {
  std::vector<std::string> names;
  for (const Member& member : view.roster.members) {
    if (view.status_of(member.id()) == nullptr) names.push_back(member.name);
  }
  return names;
}

void explain(const ClusterView& view, const RecoverOptions& options) {
  if (view.steerer() == nullptr) {
    note(fmt::format("This goes on with the {} of {} servers that answer.", view.statuses.size(),
                     view.roster.members.size()));
    if (const auto silent = silent_members(view); !silent.empty()) {
      note(fmt::format("These must be DOWN, not just cut off, or stamps can be wrong: {}",
                       fmt::join(silent, ", ")));
    }
    note("Any change of members or settings that none of them has kept is lost.");
    if (view.statuses.size() < view.majority()) note("They will be removed from the cluster.");
  }
  if (options.no_host_survived) {
    note("Every host must have rebooted since it last had time, or stamps can be wrong.");
  }
}

Result<> confirm() {
  if (isatty(STDIN_FILENO) != 1) return fail("nothing was done; pass --yes to confirm");
  note("Type 'yes' to go on:");
  std::string answer;
  if (!std::getline(std::cin, answer) || answer != "yes") return fail("nothing was done");
  return {};
}

ExitCode report(const ClusterView& before, const ClusterView& after, bool json) {
  std::vector<std::string> removed;
  for (const Member& member : before.roster.members) {
    if (after.roster.find(member.id()) == nullptr) removed.push_back(member.name);
  }
  const bool needed = before.steerer() == nullptr;
  const Member* steerer = after.steerer();
  if (json) {
    print_json({{"needed", needed},
                {"steerer", steerer != nullptr ? Json(steerer->name) : Json()},
                {"removed", removed}});
    return ExitCode::ok;
  }
  say("{}", needed ? "Recovered." : "The servers needed no recovery.");
  if (steerer != nullptr) say("{} steers, in epoch {}.", steerer->name, after.epoch());
  if (!removed.empty()) {
    say("Removed: {}. Empty their data folders before they start again.", fmt::join(removed, ", "));
  }
  return ExitCode::ok;
}

}  // namespace

ExitCode run_recover(const RecoverOptions& options) {
  return with_view(options, Survey::Scope::everyone,
                   [&](Session& session, const ClusterView& view) {
                     if (view.steerer() != nullptr && !options.no_host_survived)
                       return report(view, view, options.json);
                     explain(view, options);
                     if (const auto confirmed = options.yes ? Result<>{} : confirm(); !confirmed) {
                       return complain(ExitCode::failed, confirmed.error());
                     }
                     session.restart_timeout();
                     const AdminResult after =
                         session
                             .run(Recover{options.no_host_survived ? Word::hosts_gone : Word::none,
                                          view.statuses.size()})
                             .and_then([&](const auto& /*before*/) {
                               return session.run(Look{Survey::Scope::steerer});
                             });
                     return after ? report(view, *after, options.json) : complain(after.error());
                   });
}

}  // namespace sc::cli
