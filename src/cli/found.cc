#include <nlohmann/json.hpp>

#include "cli/session.h"

namespace sc::cli {

ExitCode run_found(const AdminOptions& options) {
  auto session = Session::open(options);
  if (!session) return complain(ExitCode::bad_input, session.error());
  const AdminResult view = session->run(Found{session->has_seen_an_era()});
  if (!view) return complain(view.error());
  if (options.json) {
    print_json({{"founded", true}});
  } else {
    say("The cluster is founded.");
  }
  return ExitCode::ok;
}

}  // namespace sc::cli
