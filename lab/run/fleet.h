#pragma once

// The processes of a run: the servers, and the keepers of the hosts.

#include <memory>
#include <string>
#include <vector>

#include "platform/os/process.h"
#include "run/block.h"
#include "run/disks.h"

namespace sc::lab {

// One, if the machine has the process ids, memory and cores for that.
uint32_t fitting_hosts_per_process(size_t hosts, unsigned cores);

struct CpuTimes {
  Duration servers{};
  Duration agents{};
};

// For one thread. Orders for a host take effect a moment later.
class Fleet {
 public:
  // All three must outlive it.
  Fleet(const Testbed& testbed, const Disks& disks, Crew& crew, uint32_t hosts_per_process);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  ~Fleet();  // ends them all

  Result<> start_keepers();  // before any order for a host
  Result<> start(std::span<const NodeId> nodes);
  void kill(NodeId node);
  void await_end(NodeId server);  // of one that was killed
  void set_paused(NodeId node, bool paused);
  void reload_keys(NodeId node);

  bool is_up(NodeId node) const;
  // The process that holds the node's sockets, unless the node is down or on its way.
  std::optional<pid_t> process_of(NodeId node) const;
  // Collects the processes that have ended, and tells of those that nobody killed.
  std::vector<std::string> reap();

  size_t processes() const;  // that have held a server or an agent; a restart doesn't count again
  CpuTimes cpu_times() const;

 private:
  struct Process {
    Child child;
    bool up = false;
    Duration past_cpu{};  // of its earlier runs
  };
  struct Keeper : Process {
    std::shared_ptr<HostSlot> slots;
  };

  bool is_server(NodeId node) const { return node < testbed_.first_host(); }
  const Keeper& keeper_of(NodeId host) const;
  NodeId first_of_block(size_t block) const;
  HostSlot& slot_of(NodeId host) const;
  void order(NodeId host, uint32_t wanted);
  Result<> spawn(Process& process, Work work, const std::vector<std::string>& argv,
                 SpawnOptions options) const;
  Result<> start_keeper(size_t block);
  std::string obituary(NodeId node, int exit_code) const;

  const Testbed& testbed_;
  const Disks& disks_;
  Crew& crew_;
  bool packed_;
  size_t block_size_;
  std::vector<Process> servers_;
  std::vector<Keeper> keepers_;
  uint32_t host_starts_ = 0;
};

}  // namespace sc::lab
