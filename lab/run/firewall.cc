#include "run/firewall.h"

#include <algorithm>
#include <map>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kServerRounds = 20ms;

}  // namespace

Firewall::Firewall(const Testbed& testbed, const Fleet& fleet, Crew& crew)
    : testbed_(testbed),
      fleet_(fleet),
      crew_(crew),
      rules_(testbed.end()),
      applied_(testbed.end()) {}

void Firewall::set(const Situation& situation) {
  std::vector<SocketRule> rules = socket_rules(testbed_.scenario(), situation, testbed_.lans());
  rules.resize(rules_.size());
  for (NodeId id = 0; id < rules.size(); ++id) {
    if (rules[id] != rules_[id]) waiting_.insert(id);
  }
  rules_ = std::move(rules);
}

void Firewall::on_start(NodeId node) {
  applied_[node].clear();
  if (rules_[node] != SocketRule{}) waiting_.insert(node);
}

Result<> Firewall::enforce() {
  std::set<pid_t> distinct;
  const auto include = [&](NodeId node) {
    if (const auto process = fleet_.process_of(node)) distinct.insert(*process);
  };
  std::erase_if(waiting_, [&](NodeId node) { return !fleet_.is_up(node); });
  std::ranges::for_each(waiting_, include);
  if (true_now() >= next_round_of_servers_) {
    next_round_of_servers_ = true_now() + kServerRounds;
    for (NodeId server = 0; server < testbed_.first_host(); ++server) {
      if (rules_[server] != SocketRule{}) include(server);
    }
  }
  const std::vector processes(distinct.begin(), distinct.end());
  Result<> done =
      crew_.for_each(processes.size(), [&](size_t n) { return enforce_in(processes[n]); });
  std::erase_if(waiting_, [&](NodeId node) {
    return !applied_[node].empty() && applied_[node].front().rule == rules_[node];
  });
  return done;
}

// No two processes hold the same node, so calls for different ones share nothing that changes.
Result<> Firewall::enforce_in(pid_t process) {
  testbed_.placement().enter(Work::agents);
  auto sockets = borrow_sockets(process);
  if (!sockets) return tl::unexpected(sockets.error());
  std::map<NodeId, std::vector<Applied>> seen;
  for (const BorrowedSocket& socket : *sockets) {
    const std::vector<Applied>& known = applied_.at(socket.node);
    const auto same = std::ranges::find(known, socket.inode, &Applied::socket);
    const SocketRule& rule = rules_[socket.node];
    auto done = apply_rule(socket.fd.get(), same == known.end() ? SocketRule{} : same->rule, rule);
    if (!done) return done;
    seen[socket.node].push_back({socket.inode, rule});
  }
  for (auto& [node, applied] : seen) applied_[node] = std::move(applied);
  return {};
}

}  // namespace sc::lab
