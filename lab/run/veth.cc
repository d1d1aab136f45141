#include "run/veth.h"

#include <sched.h>

#include "os/process.h"

namespace sc::lab {
namespace {

Result<> shell(const std::string& script) {
  return Child::spawn({"sh", "-ec", script}, {}).and_then([&](Child child) -> Result<> {
    if (child.wait().code != 0) return fail("this failed: {}", script);
    return {};
  });
}

}  // namespace

Result<> enter_own_network() {
  if (unshare(CLONE_NEWNET) != 0)
    return fail("--xdp needs root, for a network namespace: {}", last_error());
  return shell("ip link set lo up");
}

Result<> add_pair(NodeId server, size_t queues) {
  return shell(fmt::format(
      "ip link add {0} {2} type veth peer name {1} {2}; ip link set {0} up; ip link set {1} up",
      servers_end(server), hosts_end(server),
      fmt::format("numrxqueues {0} numtxqueues {0}", queues)));
}

}  // namespace sc::lab
