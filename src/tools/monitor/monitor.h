#pragma once

// A server's read-only HTTP side: /metrics, /healthz, /readyz, and the status page with its data.

#include <memory>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/wire/keys.h"
#include "protocol/cluster/roster.h"
#include "protocol/cluster/status.h"

namespace sc {

// A count that only the daemon knows. It is exported as spanclock_server_NAME_total.
struct DaemonCounter {
  std::string name;
  std::string help;
  uint64_t value = 0;
};

struct ServerSnapshot {
  Member self;
  ServerStatus status;
  std::shared_ptr<const Roster> roster;  // null until known
  AdminKeys admin;                       // to ask the other members, while someone watches the page
  std::vector<DaemonCounter> counters;
  bool vmclock_unused = false;
  Duration uptime{};  // since the counts in `status` began
};

class Monitor {
 public:
  // Serves on threads of its own until destroyed. Block signals first.
  static Result<std::unique_ptr<Monitor>> start(const Address& listen, ServerSnapshot first);

  virtual ~Monitor() = default;

  // Call it from the control thread about every 100 ms: /healthz fails once the calls stop.
  // It never waits for an HTTP client.
  virtual void publish(ServerSnapshot snapshot) = 0;
};

}  // namespace sc
