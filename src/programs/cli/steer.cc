#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "programs/cli/session.h"

namespace sc::cli {
namespace {

// Those of the last release that answer. While there are any, only they keep the office.
std::vector<ServerId> older_servers(Session& session, const Roster& roster) {
  if (roster.settings.has_base_pins()) return {};
  std::vector<ServerId> older;
  for (const auto& [id, status] : session.achieve(Look{}).statuses) {
    if (status.feature_level < kBasePinsLevel && status.standing != Standing::catching_up)
      older.push_back(id);
  }
  return older;
}

}  // namespace

void run_transfer(const TransferOptions& options) {
  Session session(options);
  const ClusterView before = session.achieve(Look{Survey::Extent::steerer});
  ServerId to = options.to.empty() ? 0 : id_of(options.to);
  if (to != 0 && before.roster.find(to) == nullptr)
    throw Stop(ExitCode::failed, no_such_server(options.to, before.roster));
  if (auto older = older_servers(session, before.roster); !older.empty()) {
    if (to != 0 && !has(older, to)) {
      stop(ExitCode::failed, "until every server is upgraded, only one of the last release steers");
    }
    if (older.size() == 1) {
      note("Only one server of the last release can steer, and it does so until it stops.");
    } else if (const Member* steerer = before.named_steerer()) {
      std::erase(older, steerer->id());
    }
    if (to == 0) to = older.front();
  }
  const ClusterView after = session.achieve(Transfer{to});
  const std::string& steerer = after.named_steerer()->name;
  print_either(options.json, {{"steerer", steerer}, {"epoch", after.epoch()}},
               fmt::format("{} steers, in epoch {}.\n", steerer, after.epoch()));
}

}  // namespace sc::cli
