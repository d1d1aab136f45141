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
  const std::string& steerer = after.named_steerer()->name;
  print_either(options.json, {{"steerer", steerer}, {"epoch", after.epoch()}},
               fmt::format("{} steers, in epoch {}.\n", steerer, after.epoch()));
}

}  // namespace sc::cli
