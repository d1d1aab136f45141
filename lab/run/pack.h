#pragma once

// Many real agents in one process, for machines that can't hold a process for each host.
// Each has its own socket, clock and page. Only killing and pausing are acted out, not signalled.

#include <atomic>
#include <csignal>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace sc::lab {

// One agent's place in a file that the lab and the pack both map.
struct PackSlot {
  // Each start of the agent has a new number, so that a quick restart is not missed.
  static constexpr uint32_t kDown = 0;
  static constexpr uint32_t kPaused = 1U << 31;  // added to that number

  std::atomic<uint32_t> wanted;
  std::atomic<uint32_t> done;
  std::atomic<uint32_t> reloads;  // of its keys, asked for so far
};

// Makes a pack look at its slots. A process that isn't ready for it yet ignores it.
inline constexpr int kPackSignal = SIGURG;
inline constexpr uint32_t kLargestPack = 500;  // fits the usual limit of 1,024 descriptors

// The body of `spanclock-lab pack`. It returns only on an error.
Result<> run_pack(const std::string& slot_file, const std::vector<std::string>& config_files);

}  // namespace sc::lab
