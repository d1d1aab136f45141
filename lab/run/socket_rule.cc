#include "run/socket_rule.h"

#include <linux/filter.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <tuple>

#include "run/addresses.h"
#include "run/lan.h"

namespace sc::lab {
namespace {

constexpr int kMarkTtl = 1;
constexpr int kDefaultTtl = -1;
constexpr uint32_t kAccept = UINT32_MAX;  // a filter returns how many bytes to keep
constexpr uint32_t kDrop = 0;
constexpr auto kSourceField = static_cast<uint32_t>(SKF_NET_OFF + 12);
constexpr auto kTtlField = static_cast<uint32_t>(SKF_NET_OFF + 8);
constexpr auto kDeviceTypeField = static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE);
constexpr auto kRandomField = static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM);

class Program {
 public:
  void load(uint16_t size, uint32_t field) { add(BPF_LD | BPF_ABS | size, field); }
  void give(uint32_t verdict) { add(BPF_RET, verdict); }
  void give_if(uint16_t test, uint32_t value, uint32_t verdict) {
    add(BPF_JMP | test, value, 0, 1);
    give(verdict);
  }
  void give_unless(uint16_t test, uint32_t value, uint32_t verdict) {
    add(BPF_JMP | test, value, 1, 0);
    give(verdict);
  }
  // Skips what follows, up to `land`.
  void skip_if(uint16_t test, uint32_t value) {
    add(BPF_JMP | test, value, 0, 1);
    add(BPF_JMP | BPF_JA, 0);
    skips_.push_back(steps_.size());
  }
  void land() {
    for (const size_t after : skips_) steps_[after - 1].k = steps_.size() - after;
  }

  bool attach(int socket) {
    const sock_fprog program{static_cast<uint16_t>(steps_.size()), steps_.data()};
    return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
  }

 private:
  void add(unsigned code, uint32_t k, uint8_t skip_if = 0, uint8_t skip_unless = 0) {
    steps_.push_back({static_cast<uint16_t>(code), skip_if, skip_unless, k});
  }

  std::vector<sock_filter> steps_;
  std::vector<size_t> skips_;
};

Program compile(const SocketRule& rule) {
  Program program;
  program.load(BPF_W, kSourceField);
  program.give_if(BPF_JGE, Addresses::kWanBase, kAccept);
  for (const SocketRule::Peer& peer : rule.peers) {
    if (peer.blocked) {
      program.give_if(BPF_JEQ, Addresses::lan_ip(peer.node), kDrop);
    } else {
      program.skip_if(BPF_JEQ, Addresses::lan_ip(peer.node));
    }
  }
  if (rule.deaf) program.give(kDrop);
  program.give_unless(BPF_JGE, Addresses::kLanBase, kAccept);  // the lab's own packets
  if (rule.drops_marked) {
    program.load(BPF_B, kTtlField);
    program.give_if(BPF_JEQ, kMarkTtl, kDrop);
  }
  program.land();
  program.load(BPF_W, kRandomField);
  program.give_unless(BPF_JGE, static_cast<uint32_t>(rule.loss * UINT32_MAX), kDrop);
  program.give(kAccept);
  return program;
}

struct SiteView {
  std::vector<NodeId> servers;
  uint64_t on_servers = 0;  // the isolations that hold any of its servers
  uint64_t on_hosts = 0;
};

std::vector<SiteView> view_sites(const Situation& situation) {
  std::vector<SiteView> sites(situation.sites);
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    SiteView& site = sites[node.site];
    (node.host ? site.on_hosts : site.on_servers) |= node.isolated;
    if (!node.host) site.servers.push_back(id);
  }
  return sites;
}

bool isolates_any(const Scenario& scenario, auto&& matches) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return fault.action == Action::isolate && matches(fault);
  });
}

std::optional<NodeId> node_of_socket(int socket) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) != 0 || type != SOCK_DGRAM) return {};
  sockaddr_in address{};
  size = sizeof address;
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  if (address.sin_family != AF_INET) return {};
  return Addresses::node_at_lan(ntohl(address.sin_addr.s_addr));
}

}  // namespace

bool SocketRule::same_filter(const SocketRule& other) const {
  return std::tie(peers, deaf, drops_marked, loss) ==
         std::tie(other.peers, other.deaf, other.drops_marked, other.loss);
}

std::vector<SocketRule> socket_rules(const Scenario& scenario, const Situation& situation,
                                     Lans lans) {
  // Receivers look for the mark from the start, so that a fault needs to change only its target.
  const bool hosts_may_mark = isolates_any(
      scenario, [](const Fault& fault) { return fault.target.kind == Target::Kind::hosts; });
  const bool servers_may_mark = isolates_any(scenario, [](const Fault& fault) {
    return fault.direction == Direction::out && fault.target.kind != Target::Kind::hosts;
  });
  const std::vector<SiteView> sites = view_sites(situation);
  std::vector<SocketRule> rules(situation.nodes.size());
  for (NodeId id = 0; id < rules.size(); ++id) {
    const NodeSituation& node = situation.nodes[id];
    const SiteView& site = sites[node.site];
    if (site.servers.empty() || has_relayed_lan(scenario.sites[node.site], lans)) continue;
    // Only a whole site is isolated with both kinds of node, and they still reach each other.
    const uint64_t parts_of_site = ~(site.on_servers & site.on_hosts);
    const bool deaf = (node.deaf & parts_of_site) != 0;
    const bool mute = (node.mute & parts_of_site) != 0;
    // Servers only ever answer hosts, so to stop the requests is to stop both directions.
    SocketRule& rule = rules[id];
    rule.marks = mute && (node.host || !deaf);
    rule.deaf = deaf && (!node.host || !mute);
    rule.drops_marked = node.host ? servers_may_mark : hosts_may_mark;
    rule.loss = situation.path(node.site, node.site).loss;
    if (node.host) continue;
    for (const NodeId peer : site.servers)
      rule.peers.push_back({peer, situation.blocked(peer, id)});
    if ((site.on_servers & parts_of_site) == 0) {
      std::erase_if(rule.peers, [](const SocketRule::Peer& peer) { return !peer.blocked; });
    }
  }
  return rules;
}

Result<> apply_rule(int socket, const SocketRule& before, const SocketRule& rule) {
  const int ttl = rule.marks ? kMarkTtl : kDefaultTtl;
  if (rule.marks != before.marks && setsockopt(socket, IPPROTO_IP, IP_TTL, &ttl, sizeof ttl) != 0) {
    return fail("can't mark a socket's packets: {}", last_error());
  }
  if (!rule.same_filter(before) && !compile(rule).attach(socket)) {
    return fail("can't attach a socket filter: {}", last_error());
  }
  return {};
}

Result<> hear_only_loopback(int socket) {
  Program program;
  program.load(BPF_W, kDeviceTypeField);
  program.give_if(BPF_JEQ, ARPHRD_LOOPBACK, kAccept);
  program.give(kDrop);
  if (!program.attach(socket)) return fail("can't attach a socket filter: {}", last_error());
  return {};
}

Result<std::vector<BorrowedSocket>> borrow_sockets(pid_t child) {
  std::vector<BorrowedSocket> sockets;
  const Fd process{static_cast<int>(syscall(SYS_pidfd_open, child, 0))};
  if (!process && errno != ESRCH) return fail("pidfd_open: {}", last_error());
  if (!process) return sockets;
  std::error_code ended;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", child), ended), end;
       entry != end; entry.increment(ended)) {
    const int number = std::stoi(entry->path().filename());
    if (number <= STDERR_FILENO) continue;
    Fd fd{static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0))};
    if (!fd && errno != EBADF && errno != ESRCH) {
      return fail(
          "faults inside a site need pidfd_getfd on the lab's own children: {} (a "
          "container must allow it: in Docker, with --cap-add SYS_PTRACE)",
          last_error());
    }
    struct stat status{};
    const auto node = node_of_socket(fd.get());
    if (node && fstat(fd.get(), &status) == 0) {
      sockets.push_back({std::move(fd), *node, status.st_ino});
    }
  }
  return sockets;
}

}  // namespace sc::lab
