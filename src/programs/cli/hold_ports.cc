// Any user may bind a free port from 1024 up, and a daemon that is down holds nothing. So this
// process holds a daemon's ports from the boot on, and only its own user can share them.

#include <netinet/in.h>

#include "platform/config/node_config.h"
#include "platform/os/process.h"
#include "platform/os/signals.h"
#include "platform/os/udp.h"
#include "programs/cli/commands.h"

namespace sc::cli {

void run_hold_ports(const HoldPortsOptions& options) {
  const Signals signals{SIGINT, SIGTERM};
  std::vector<UdpSocket> held;
  for (const uint16_t port : or_reject(ports_named_in(options.config))) {
    if (port >= IPPORT_RESERVED) held.push_back(or_stop(hold_port(port)));
  }
  notify_systemd("READY=1");
  while (!held.empty() && !signals.next()) wait_readable(signals.fd(), std::nullopt);
}

}  // namespace sc::cli
