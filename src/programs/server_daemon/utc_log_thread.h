#pragma once

// Writes the log of UTC in the background. If the disk is slow, entries are dropped.

#include <atomic>
#include <thread>

#include "programs/server_daemon/handoff.h"
#include "tools/utc_log/writer.h"

namespace sc {

class UtcLogThread {
 public:
  static constexpr Duration kPeriod = 1s;

  UtcLogThread(Path folder, std::string server) : writer_(std::move(folder), std::move(server)) {}
  UtcLogThread(const UtcLogThread&) = delete;
  UtcLogThread& operator=(const UtcLogThread&) = delete;
  ~UtcLogThread();  // waits for what is queued

  // Logs the offset if it is new, and a period after the last.
  void offer(const Service& service, uint64_t cluster, const Instant& now);
  uint64_t lost_entries() const { return lost_; }

 private:
  void run();

  utc_log::Writer writer_;
  std::optional<UtcOffset> last_;
  std::chrono::steady_clock::time_point next_;
  Waker work_;
  BoundedQueue<utc_log::Entry, 64> entries_;
  std::atomic<uint64_t> lost_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_{[this] { run(); }};  // at once, since none may be to be had later
};

}  // namespace sc
