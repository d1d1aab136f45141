#include "programs/cli/key_check.h"

#include <fmt/format.h>

#include <thread>

#include "common/base/vectors.h"
#include "programs/cli/session.h"

namespace sc::cli {
namespace {

constexpr size_t kMostNamesShown = 8;
constexpr Duration kBetweenLooks = 200ms;

// The nodes that `step` would cut off, or may.
std::vector<std::string> laggards(const Session& session, const ClusterView& view,
                                  RotationStep step, uint32_t newest) {
  const auto ready = [&](uint32_t sends_with, uint32_t accepts) {
    return (step == RotationStep::use ? accepts : sends_with) >= newest;
  };
  CensusTarget target = session.census_target(view);
  for (const auto& [server, status] : view.statuses)
    target.host_poll = std::max(target.host_poll, status.slowest_poll);
  const Census census = or_stop(take_census(target, true));
  std::vector<std::string> names;
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr || has(census.unanswered, member.name)) {
      names.push_back(fmt::format("server {} (no answer)", member.name));
    } else if (!ready(status->keys.sends_with, status->keys.newest)) {
      names.push_back("server " + member.name);
    }
  }
  for (const std::string& server : census.full) {
    names.push_back(fmt::format("hosts that {} has no room to list", server));
  }
  for (const std::string& server : census.starting) {
    names.push_back(fmt::format("hosts that {} has yet to hear since it started", server));
  }
  for (const HostRecord& host : census.hosts) {
    if (host.verdict.troubles.has(Trouble::duplicate)) {
      // The card is only one twin's.
      names.push_back(fmt::format("host {:?} (duplicate)", host.last.card.name));
      continue;
    }
    if (host.has_left() || ready(host.last.key, host.last.card.newest_key)) continue;
    names.push_back(fmt::format("host {:?}{}", host.last.card.name,
                                host.verdict.troubles.has(Trouble::silent) ? " (silent)" : ""));
  }
  return names;
}

std::string listed(const std::vector<std::string>& names) {
  const auto shown = std::span(names).first(std::min(names.size(), kMostNamesShown));
  const size_t others = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "),
                     others > 0 ? fmt::format(" and {} more", others) : "");
}

}  // namespace

void check_rotation(const Layout& layout, RotationStep step, Duration timeout) {
  if (step == RotationStep::add) return;  // it takes no key out of use
  const ServerKeys keys = or_stop(load_server_keys(layout.cluster_keys()));
  or_stop(rotated(keys, step));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Session session(layout, timeout);
  while (true) {
    session.restart_timeout();
    const AdminResult view = session.run(Look{});
    if (!view) {
      stop(ExitCode::unavailable,
           "{}\nNothing was changed. If the cluster is stopped, pass --force.", view.error().text);
    }
    const uint32_t newest = KeyStage::of(keys.server).newest;
    const auto behind = laggards(session, *view, step, newest);
    if (behind.empty()) return;
    if (std::chrono::steady_clock::now() >= deadline) {
      stop(ExitCode::failed,
           "this step would cut off {}, so nothing was changed.\nCopy the present key files "
           "to them, and send them SIGHUP. For nodes that are gone, use `member remove` or "
           "`hosts --forget`; to cut them off on purpose, pass --force.",
           listed(behind));
    }
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

}  // namespace sc::cli
