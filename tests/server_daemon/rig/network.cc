#include "rig/network.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/base/check.h"

namespace sc::test {
namespace {

Fd present() { return Fd(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); }

void enter(const Fd& space) { check(setns(space.get(), CLONE_NEWNET) == 0, "a namespace opens"); }

Fd enter_new() {
  check(unshare(CLONE_NEWNET) == 0, "a namespace can be made");
  Network::shell("ip link set lo up; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad");
  return present();
}

}  // namespace

std::optional<std::string> Network::forbidden() {
  std::optional<std::string> why;
  std::jthread([&] {
    if (unshare(CLONE_NEWNET) != 0) {
      why = "can't make a network namespace: " + last_error();
    } else if (access("/proc/sys/net/ipv6/conf/all/forwarding", W_OK) != 0) {
      why = "can't configure a network namespace: " + last_error();
    } else if (!Fd(socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0))) {
      why = "can't open an AF_XDP socket: " + last_error();
    } else if (!Fd(bpf_map_create(BPF_MAP_TYPE_XSKMAP, nullptr, 4, 4, 1, nullptr))) {
      why = "can't make a BPF map: " + last_error();
    }
  }).join();
  return why;
}

Network::Network(size_t servers, unsigned queues) : outside_(present()) {
  while (servers_.size() < servers) servers_.push_back(enter_new());
  hosts_ = enter_new();
  shell(fmt::format(
      "ip route add local {}.{}.0.0/16 dev lo\n"
      "echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding",
      kHosts >> 24, (kHosts >> 16) & 0xff));
  for (size_t server = 0; server < servers; ++server) {
    shell(
        fmt::format("ip link add {0} {2} type veth peer name {1} {2} netns {3}\n"
                    "ip address add 10.0.{4}.1/24 dev {0}\n"
                    "ip address add fd00:{4}::1/64 dev {0}\n"
                    "ip link set {0} up",
                    peer(server), kInterface,
                    fmt::format("numrxqueues {0} numtxqueues {0}", queues), path(server), server));
    within(server, [&] {
      shell(
          fmt::format("ip address add 10.0.{1}.2/24 dev {0}\n"
                      "ip address add fd00:{1}::2/64 dev {0}\n"
                      "ip link set {0} up\n"
                      "ip route add default via 10.0.{1}.1\n"
                      "ip route add default via fd00:{1}::1",
                      kInterface, server));
    });
  }
}

Network::~Network() { enter(outside_); }

Address Network::address(size_t server, bool ipv6) {
  return Address::parse(ipv6 ? fmt::format("[fd00:{}::2]:7340", server)
                             : fmt::format("10.0.{}.2:7340", server))
      .value();
}

std::string Network::path(size_t server) const {
  return fmt::format("/proc/{}/fd/{}", getpid(), servers_.at(server).get());
}

RigOptions Network::host(RigOptions options, bool ipv6) const {
  options.servers = servers_.size();
  for (size_t server = 0; server < servers_.size(); ++server) {
    options.places.push_back({address(server, ipv6), {"nsenter", "--net=" + path(server)}});
  }
  return options;
}

void Network::within(size_t server, const std::function<void()>& work) const {
  enter(servers_.at(server));
  work();
  enter(hosts_);
}

std::string Network::shell(const std::string& script) {
  const TempFolder folder;
  const Exit exit = must(Child::spawn({"sh", "-ec", script}, {.output = folder / "out"})).wait();
  std::string output = must(read_file(folder / "out"));
  if (exit.code != 0) throw std::runtime_error(script + "\n" + output);
  return output;
}

}  // namespace sc::test
