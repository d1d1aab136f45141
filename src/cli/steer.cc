#include <nlohmann/json.hpp>

#include "cli/session.h"

namespace sc::cli {

ExitCode run_transfer(const TransferOptions& options) {
  return with_view(options, Survey::Extent::steerer,
                   [&](Session& session, const ClusterView& view) {
                     const ServerId to = options.to.empty() ? 0 : id_of(options.to);
                     if (to != 0 && view.roster.find(to) == nullptr) {
                       return complain(ExitCode::failed, no_such_server(options.to, view.roster));
                     }
                     const AdminResult after = session.run(Transfer{to});
                     if (!after) return complain(after.error());
                     if (options.json) {
                       print_json({{"steerer", after->steerer()->name}, {"epoch", after->epoch()}});
                     } else {
                       say("{} steers, in epoch {}.", after->steerer()->name, after->epoch());
                     }
                     return ExitCode::ok;
                   });
}

}  // namespace sc::cli
