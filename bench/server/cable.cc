#include "cable.h"

#include <bpf/bpf.h>
#include <fmt/ranges.h>
#include <netinet/udp.h>
#include <sched.h>

#include <map>

#include "common/base/check.h"
#include "platform/os/socket_address.h"

namespace sc::test {
namespace {

bpf_insn assign(uint8_t target, int32_t value) {
  return {.code = BPF_ALU64 | BPF_MOV | BPF_K, .dst_reg = target, .imm = value};
}

// Runs `body` for every frame that the interface receives, for as long as the result is open.
Fd attach(const std::string& interface, std::vector<bpf_insn> body) {
  body.push_back({.code = BPF_JMP | BPF_EXIT});
  const Fd program(
      bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", body.data(), body.size(), nullptr));
  Fd link(bpf_link_create(program.get(), must(Interface::find(interface)).index, BPF_XDP, nullptr));
  check(static_cast<bool>(link), "a veth takes an XDP program");
  return link;
}

// The kernel calls them napi/INTERFACE-ID, and gives out ids in the order of the queues.
std::map<int, pid_t> receiving_threads(const std::string& interface) {
  const std::string prefix = fmt::format("napi/{}-", interface);
  std::map<int, pid_t> threads;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const Path& process = entry.path();
    const std::string name = read_file(process / "comm").value_or("");
    if (!name.starts_with(prefix)) continue;
    threads[std::stoi(name.substr(prefix.size()))] = std::stoi(process.filename());
  }
  return threads;
}

std::vector<pid_t> receive_in_threads(const std::string& interface, unsigned queues) {
  const auto of_other_namespaces = receiving_threads(interface);
  Network::shell(fmt::format(
      "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo 1 >/sys/class/net/{}/threaded'",
      interface));
  std::vector<pid_t> threads;
  for (const auto& [id, thread] : receiving_threads(interface)) {
    if (!of_other_namespaces.contains(id)) threads.push_back(thread);
  }
  check(threads.size() == queues, "each queue has got a thread");
  return threads;
}

// The kernel cuts what this socket sends into datagrams (UDP GSO), at a fraction of the cost of
// sending each.
Fd open_outlet(const std::string& interface, const Address& own) {
  Fd outlet(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int size = kTimePacket;
  SocketAddress from(own, false);
  SocketAddress to(Network::address(0), false);
  check(setsockopt(outlet.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size()) ==
                0 &&
            setsockopt(outlet.get(), SOL_UDP, UDP_SEGMENT, &size, sizeof(size)) == 0 &&
            bind(outlet.get(), from.raw(), from.size) == 0 &&
            connect(outlet.get(), to.raw(), to.size) == 0,
        "an asker's socket opens");
  return outlet;
}

}  // namespace

std::optional<std::string> Cable::forbidden() {
  if (read_file("/proc/2/comm") != "kthreadd\n") return "can't see the kernel's threads";
  return Network::forbidden();
}

Cable::Cable(const Network& network, unsigned senders) : network_(&network) {
  const Interface near = must(Interface::find(Network::peer(0)));
  const Address own = Address::v4(Network::kHosts, Network::address(0).port);
  const std::string server = Network::address(0).text();
  LinkAddress server_link{};
  network.within(0, [&] { server_link = must(Interface::find(Network::kInterface)).link_address; });
  reflector_.emplace(near, Flow{.from_link = near.link_address,
                                .to_link = server_link,
                                .from = own,
                                .to = Network::address(0)});
  askers_threads_ = receive_in_threads(near.name, near.queues);

  Network::shell("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6");
  while (outlets_.size() < senders) {
    const std::string name = fmt::format("ask{}", outlets_.size());
    Network::shell(
        fmt::format("ip link add {0} address {1:02x} type veth peer name {0}-on\n"
                    "ethtool -K {0} tx off; ip link set {0} up; ip link set {0}-on up\n"
                    "ip neighbour add {2} lladdr {3:02x} dev {0}",
                    name, fmt::join(near.link_address, ":"), server.substr(0, server.find(':')),
                    fmt::join(server_link, ":")));
    programs_.push_back(
        attach(name + "-on", {assign(BPF_REG_1, near.index),
                              assign(BPF_REG_2, 0),
                              {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect}}));
    outlets_.push_back(open_outlet(name, own));
  }
}

bool Cable::send(unsigned sender, ByteView datagrams) const {
  return ::send(outlets_[sender].get(), datagrams.data(), datagrams.size(), 0) > 0;
}

void Cable::plug_in(bool server_uses_xdp) {
  network_->within(0, [&] {
    // Only a veth with a program takes bare frames.
    if (!server_uses_xdp)
      programs_.push_back(attach(Network::kInterface, {assign(BPF_REG_0, XDP_PASS)}));
    servers_threads_ = receive_in_threads(Network::kInterface, queues());
  });
}

unsigned Cable::queue_of_this_core() const { return sched_getcpu() % queues(); }

}  // namespace sc::test
