#pragma once

#include <atomic>
#include <thread>

#include "platform/os/files.h"
#include "programs/server_daemon/handoff.h"
#include "protocol/quorum/io.h"

namespace sc {

// Saves records in the background, so that a slow disk delays nothing else.
class DiskThread {
 public:
  struct SaveResult {
    uint64_t serial = 0;
    Result<> outcome;
  };

  // `done` is woken after each save, and must outlive this.
  DiskThread(Path file, const Waker& done);
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  ~DiskThread();  // waits for the save under way

  // Only once the last one was reported by `finished`.
  void start(const Save& save);
  std::optional<SaveResult> finished() { return results_.pop(); }

 private:
  void run();

  Path file_;
  const Waker* done_;
  Waker work_;
  BoundedQueue<Save, 1> saves_;
  BoundedQueue<SaveResult, 1> results_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace sc
