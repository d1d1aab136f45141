#pragma once

// Where the control thread's events go. Log lines wait in a queue for another thread to write them,
// because a log on a slow disk or a full pipe would otherwise stop the heartbeats.

#include <atomic>
#include <span>
#include <string>

#include "cluster/status.h"
#include "os/files.h"
#include "os/log.h"
#include "server_daemon/handoff.h"

namespace sc {

class Reporter {
 public:
  explicit Reporter(std::string server) : server_(std::move(server)) {}
  // For tests. The file is written at once, so that it shows all that a killed server did.
  Result<> append_events_to(const Path& file);

  // For the control thread.
  void report(std::span<const Event> events);
  void say(Level level, std::string_view text);

  // For one other thread, whenever `fd` is readable.
  int fd() const { return pending_.fd(); }
  void write_log_lines();

 private:
  std::string server_;
  Fd events_;
  BoundedQueue<std::string, 256> lines_;
  std::atomic<uint64_t> dropped_ = 0;
  Waker pending_;
};

}  // namespace sc
