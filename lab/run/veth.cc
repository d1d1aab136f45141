#include "run/veth.h"

#include <sched.h>

#include "platform/os/process.h"
#include "run/addresses.h"

namespace sc::lab {
namespace {

Result<> shell(const std::string& script) {
  return Child::spawn({"sh", "-ec", script}, {}).and_then([&](Child child) -> Result<> {
    if (child.wait().code != 0) return fail("this failed: {}", script);
    return {};
  });
}

std::string lan_ip_text(NodeId node) {
  const std::string text = Address::v4(Addresses::lan_ip(node), 0).text();
  return text.substr(0, text.find(':'));
}

}  // namespace

Result<> enter_own_network() {
  if (unshare(CLONE_NEWNET) != 0)
    return fail("--xdp needs root, for a network namespace: {}", last_error());
  return shell("ip link set lo up");
}

Result<> add_pair(NodeId server, NodeId host, size_t queues) {
  return shell(fmt::format(
      "ip link add {0} {2} type veth peer name {1} {2}; ip link set {0} up; ip link set {1} up; "
      "ip address add {3} dev {0}; ip address add {4} dev {1}",
      servers_end(server), hosts_end(server),
      fmt::format("numrxqueues {0} numtxqueues {0}", queues), lan_ip_text(server),
      lan_ip_text(host)));
}

}  // namespace sc::lab
