#pragma once

// Which cores each part of a run gets, so that the lab's load delays no server and no packet.

#include <sched.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace sc::lab {

enum class Work : uint8_t { relay, host_relay, lab, servers, stampers, agents };

// What a scenario asks of the lab beyond the usual. All but a crowd take cores from the agents.
struct Demands {
  bool relays_lans = false;          // every host's packets pass the relay
  bool delays_at_endpoints = false;  // a server wakes twice for each request
  bool stamps_in_scopes = false;
  bool crowd = false;        // it needs every core for agents and servers
  double waiting_share = 0;  // of the stamps
};

class Placement {
 public:
  // Divides the cores only for a large run. Small ones stay free to dodge other programs.
  // With `server_cores`, each server has that many to itself, and the rest is for other work.
  Placement(size_t servers, size_t hosts, unsigned server_cores = 0, Demands demands = {});

  unsigned cores() const { return cores_; }
  unsigned cores_beside_demands() const { return cores_ - taken_by_demands_; }
  bool divided() const { return divided_; }
  unsigned server_cores() const { return server_cores_; }
  bool uses(unsigned core) const { return CPU_ISSET(core, &usable_); }
  unsigned cores_for(Work work) const;

  // Moves the calling thread, and so the children that it starts from now on.
  void enter(Work work) const;
  // To the n-th of that work's cores, which must have more than n.
  void enter_core(Work work, size_t n) const;
  void enter_server(size_t server) const;

  // Without root nothing can be raised, so the relay comes first by lowering the rest.
  int nice(Work work) const;

 private:
  unsigned cores_;
  unsigned server_cores_;
  unsigned taken_by_demands_ = 0;
  bool divided_;
  bool crowded_;  // with so many servers that they would hold up the relay
  cpu_set_t usable_{};
  std::array<cpu_set_t, 6> sets_{};
  std::vector<cpu_set_t> of_server_;
};

// Names the calling thread, adds to its nice value and lets its timers fire on the dot.
void set_up_thread(const char* name, int nice = 0);

}  // namespace sc::lab
