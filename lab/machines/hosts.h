#pragma once

// Agent processes on this machine, each with its own page and software clock.

#include <spanclock/spanclock.h>

#include <memory>
#include <optional>
#include <vector>

#include "machines/machine.h"
#include "os/process.h"
#include "page/layout.h"

namespace sc::lab {

class MachineHosts {
 public:
  MachineHosts() = default;
  MachineHosts(const MachineHosts&) = delete;
  MachineHosts& operator=(const MachineHosts&) = delete;
  ~MachineHosts();

  // Returns the era, once every host has a reading.
  Result<Era> start(const MachineOptions& options);
  std::optional<Span> read(size_t host) const;
  // Of all agents, since the last call.
  uint64_t new_requests();

 private:
  struct Host {
    Path page;
    Child agent;
    std::unique_ptr<spanclock, decltype(&spanclock_close)> clock{nullptr, spanclock_close};
    std::optional<PageView> view;
  };

  Path folder_;
  std::vector<Host> hosts_;
  uint64_t requests_ = 0;
};

}  // namespace sc::lab
