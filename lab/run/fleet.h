#pragma once

// The processes of a run.

#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "os/process.h"
#include "run/disks.h"
#include "run/pack.h"

namespace sc::lab {

// One, if the machine has the process ids, memory and cores for that.
uint32_t fitting_hosts_per_process(size_t hosts, unsigned cores);

struct CpuTimes {
  Duration servers{};
  Duration agents{};
};

// For one thread.
class Fleet {
 public:
  // All three must outlive it.
  Fleet(const Testbed& testbed, const Disks& disks, Crew& crew, uint32_t hosts_per_process);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  ~Fleet();  // kills them all

  Result<> start(std::span<const NodeId> nodes);  // all at once
  void kill(NodeId node);
  void await_end(NodeId server);  // of one that was killed
  void set_paused(NodeId node, bool paused);
  void reload_keys(NodeId node);

  bool is_up(NodeId node) const;
  // The process that holds the node's sockets, unless the node is down or on its way.
  std::optional<pid_t> process_of(NodeId node) const;
  // Collects the processes that have ended, and tells of those that nobody killed.
  std::vector<std::string> reap();

  size_t processes() const { return started_; }  // a restart doesn't count again
  CpuTimes cpu_times() const;

 private:
  struct Process {
    NodeId first = 0;
    uint32_t nodes = 1;
    Child child;
    bool up = false;
    Duration past_cpu{};              // of its earlier runs
    std::shared_ptr<PackSlot> slots;  // of a pack
  };

  size_t index_of(NodeId node) const;
  bool is_packed(NodeId node) const { return pack_size_ > 1 && node >= testbed_.first_host(); }
  PackSlot& slot_of(NodeId host) const;
  void order(NodeId host, uint32_t wanted);
  FilePath slot_file(const Process& pack) const;
  Result<> spawn(Process& process) const;

  const Testbed& testbed_;
  const Disks& disks_;
  Crew& crew_;
  uint32_t pack_size_;
  std::vector<Process> processes_;
  std::unordered_map<pid_t, size_t> by_pid_;
  size_t started_ = 0;
  uint32_t packed_starts_ = 0;
};

}  // namespace sc::lab
