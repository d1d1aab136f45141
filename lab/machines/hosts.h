#pragma once

// Agent processes on this machine, each with its own page and software clock.

#include <filesystem>
#include <optional>
#include <vector>

#include "machines/machine.h"
#include "platform/os/process.h"
#include "platform/page/layout.h"
#include "protocol/agent/report.h"
#include "run/host_clock.h"

namespace sc::lab {

class MachineHosts {
 public:
  static constexpr Duration kWatchEvery = 20ms;

  MachineHosts() = default;
  MachineHosts(const MachineHosts&) = delete;
  MachineHosts& operator=(const MachineHosts&) = delete;
  ~MachineHosts();

  // Returns the era, once every host has a reading in each scope.
  Result<Era> start(const MachineOptions& options);
  const HostClock& clock(size_t host) const { return hosts_[host].clock; }
  // Reads every host that can be read, until the load begins.
  void watch_start();
  Duration widest_at_start() const { return widest_at_start_; }
  // Of all agents, since the last call.
  uint64_t new_requests();
  // Nothing, while the agent is writing it.
  std::optional<AgentReport> report(size_t host) const;

 private:
  struct Host {
    std::filesystem::path page;
    Child agent;
    HostClock clock;
    std::optional<PageView> view;
  };

  std::filesystem::path folder_;
  std::vector<Host> hosts_;
  uint64_t requests_ = 0;
  Duration widest_at_start_{};
};

}  // namespace sc::lab
