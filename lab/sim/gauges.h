#pragma once

// Samples what a site's hosts and servers are doing, to show where widths and time go. It changes
// nothing in the run. docs/internals/simulator.md describes its lines.

#include <deque>

#include "sim/host_machine.h"
#include "sim/server_machine.h"

namespace sc::lab {

class Gauges : public Actor {
 public:
  // Starts to sample.
  Gauges(World& world, SiteIndex site, std::deque<ServerMachine>& servers,
         const std::deque<HostMachine>& hosts);

 private:
  void wake(uint32_t reason, uint32_t detail) override;

  World& world_;
  SiteIndex site_;
  std::vector<ServerMachine*> servers_;
  std::vector<const HostMachine*> hosts_;
};

}  // namespace sc::lab
