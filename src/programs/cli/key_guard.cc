#include "programs/cli/key_guard.h"

#include <fmt/format.h>

#include <thread>

#include "programs/cli/session.h"

namespace sc::cli {
namespace {

// A machine that reads less often than this goes unnoticed.
constexpr Duration kOldKeyUnusedFor = 5s;

ClusterView look(Session& session) {
  session.restart_timeout();
  const AdminResult view = session.run(Look{});
  // A removed server goes on answering to keys that the cluster has retired, but hears no steerer.
  if (!view || view->named_steerer() == nullptr) {
    stop(ExitCode::unavailable,
         "{}\nNothing was changed. If this folder came from a backup, its keys may have been "
         "retired: see \"Rotating keys\" in the manual. If the cluster is stopped, pass --force.",
         view ? "the servers that answer have no steerer" : view.error().text);
  }
  return *view;
}

}  // namespace

std::vector<Member> check_folder_is_current(const Layout& layout, RotationStep step,
                                            Duration timeout) {
  const ServerKeys keys = or_stop(load_server_keys(layout.cluster_keys()));
  const ServerKeys next = or_stop(rotated(keys, step));
  Session session(layout, timeout);
  const ClusterView view = look(session);
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr || !takes_back(status->keys, keys, next)) continue;
    stop(ExitCode::failed,
         "server {} has later keys than this folder, so nothing was changed. Use the folder that "
         "they came from, or copy that server's server.keys over cluster.keys.",
         member.name);
  }
  if (step != RotationStep::use) return view.roster.members;
  // Only an answer under the new key shows that a server has this secret for its generation.
  session.send_with(next.admin);
  session.restart_timeout();
  const AdminResult again = session.run(Look{});
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr || (again && again->answered(member.id()))) continue;
    stop(ExitCode::failed,
         "server {} doesn't answer to the new key, so nothing was changed. It may have the new "
         "keys of another folder: copy this one's files to every node, and send them SIGHUP.",
         member.name);
  }
  return view.roster.members;
}

void check_remote_reads(const Layout& layout, Duration timeout) {
  Session session(layout, timeout);
  const auto began = std::chrono::steady_clock::now();
  for (bool lately = true; std::exchange(lately, false);) {
    const ClusterView view = look(session);
    const Duration watched = std::chrono::steady_clock::now() - began;
    for (const Member& member : view.roster.members) {
      const ServerStatus* status = view.status_of(member.id());
      if (status == nullptr || !status->old_key_read_ago) continue;
      lately = lately || *status->old_key_read_ago < kOldKeyUnusedFor;
      if (watched - *status->old_key_read_ago < timeout) continue;
      stop(ExitCode::failed,
           "this step would cut off remote reads, which still reach {} under the old key, so "
           "nothing was changed.\nCopy the present host.keys to their machines; to cut them off on "
           "purpose, pass --force.",
           member.name);
    }
    if (lately) std::this_thread::sleep_for(kAskAgainAfter);
  }
}

}  // namespace sc::cli
