#include <nlohmann/json.hpp>

#include "programs/cli/session.h"

namespace sc::cli {

void run_transfer(const TransferOptions& options) {
  Session session(options);
  const Roster roster = session.achieve(Look{Survey::Extent::steerer}).roster;
  const ServerId to = options.to.empty() ? 0 : id_of(options.to);
  if (to != 0 && roster.find(to) == nullptr)
    throw Stop(ExitCode::failed, no_such_server(options.to, roster));
  const ClusterView after = session.achieve(Transfer{to});
  print_either(options.json, {{"steerer", after.steerer()->name}, {"epoch", after.epoch()}},
               fmt::format("{} steers, in epoch {}.\n", after.steerer()->name, after.epoch()));
}

}  // namespace sc::cli
