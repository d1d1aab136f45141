#pragma once

// The programs on the hosts: they read, stamp and commit-wait.

#include <deque>
#include <vector>

#include "sim/host_machine.h"

namespace sc::lab {

class Applications : public Actor {
 public:
  // Those on the hosts of one lane.
  Applications(World& world, std::deque<HostMachine>& hosts, LaneIndex lane);
  void begin();  // in that lane

  // The share of the scenario's stamps that is simulated.
  double sampled_share() const;

 private:
  enum Reason : uint8_t { kSweep, kStamp, kWait };
  struct Wait {
    size_t host = 0;
    Scope scope = Scope::cluster;
    ClusterTime until;
    RealTime began{};
  };

  void wake(uint32_t reason, uint32_t detail) override;
  void sweep(uint32_t slice);
  void stamp();
  void wait(const Wait& wait, const Span& span);

  World& world_;
  std::vector<HostMachine*> hosts_;
  Random random_;
  uint32_t slices_ = 0;
  double stamps_per_s_;             // of all lanes
  double share_ = 1;                // of those
  std::vector<double> load_below_;  // by host: its load, and that of all before it
  Cloakroom<Wait> waits_;
};

}  // namespace sc::lab
