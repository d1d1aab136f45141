#pragma once

// Hosts come in blocks. Each block has a keeper, a process of the lab that starts, kills and pauses
// its agents as a shared file of slots tells it to. The keepers work side by side, and a fault on
// thousands of hosts holds up nothing else.

#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace sc::lab {

struct HostSlot {
  // Each start of the agent has a new number, so that a quick restart is not missed.
  static constexpr uint32_t kDown = 0;
  static constexpr uint32_t kPaused = 1U << 31U;  // added to that number

  // From the lab.
  std::atomic<uint32_t> wanted;
  std::atomic<bool> keys_changed;
  // From the keeper.
  std::atomic<uint32_t> done;
  std::atomic<pid_t> process;        // that holds the agent; 0 while there is none
  std::atomic<int> exit_code;        // of one that ended by itself, plus 1
  std::atomic<int64_t> past_cpu_ns;  // of those that were killed
};

// Makes a keeper look at its slots. A process that isn't ready for it yet ignores it.
inline constexpr int kSlotSignal = SIGURG;
inline constexpr uint32_t kLargestPack = 500;  // fits the usual limit of 1,024 descriptors

struct Block {
  std::string slot_file;
  std::string config_folder;  // both have a file for each host, by its name
  std::string log_folder;
  std::vector<std::string> hosts;

  Result<std::shared_ptr<HostSlot>> map_slots() const;
};

// The two kinds of keeper. They return on SIGTERM.
Result<> run_warden(const Block& block);  // each agent is a process
Result<> run_pack(const Block& block);    // all agents run in this one

// What both have in common.
class SlotKeeper {
 public:
  SlotKeeper(const Block& block, std::shared_ptr<HostSlot> slots)
      : block_(block), slots_(std::move(slots)) {}
  virtual ~SlotKeeper() = default;

 protected:
  // Brings every agent to its wanted state.
  Result<> obey();

  size_t size() const { return block_.hosts.size(); }
  HostSlot& slot(size_t index) const { return slots_.get()[index]; }
  std::string config_file(size_t index) const;
  std::string log_file(size_t index) const;

 private:
  virtual Result<> start(size_t index) = 0;  // `set_paused` follows
  virtual void stop(size_t index) = 0;
  virtual void set_paused(size_t index, bool paused) = 0;
  virtual Result<> reload_keys(size_t index) = 0;

  Result<> change(size_t index, uint32_t from, uint32_t to);

  const Block& block_;
  std::shared_ptr<HostSlot> slots_;
};

}  // namespace sc::lab
