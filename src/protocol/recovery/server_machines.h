#pragma once

// Which machine each server runs on, first hand or from peers. A machine goes by its boot id, which
// is the same at all its addresses and in all its network namespaces.

#include <map>
#include <vector>

#include "protocol/cluster/topology.h"
#include "protocol/steering/messages.h"

namespace sc {

class ServerMachines {
 public:
  // The latest word on a server counts. Machine 0 is none.
  void note(ServerId server, uint64_t machine, LocalTime at);
  // From the reply to a poll that left at `asked`, as in HostSteps.
  void on_news(const std::vector<MachineNews>& news, LocalTime asked, const Topology& topology);
  // Of a few servers. `draw` is random, and says which.
  std::vector<MachineNews> news(uint64_t draw, LocalTime now) const;
  // The counter has been replaced, so any later word counts.
  void on_new_counter();
  void keep_members(const Topology& topology);

  bool contains(uint64_t machine) const;

 private:
  struct Word {
    uint64_t machine = 0;
    std::optional<LocalTime> at;
  };

  std::map<ServerId, Word> words_;
};

}  // namespace sc
