#pragma once

#include <atomic>
#include <cstdint>

namespace sc::lab {

// The content of a file that the lab and one server's shim both map.
struct DiskSwitches {
  static constexpr const char* kVariable = "SPANCLOCK_LAB_DISK";  // names that file

  std::atomic<int64_t> fsync_ns;  // the least that an fsync takes
  std::atomic<bool> broken;       // every fsync fails
  std::atomic<uint64_t> fsyncs;   // so far
};

}  // namespace sc::lab
