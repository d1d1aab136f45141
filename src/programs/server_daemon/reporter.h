#pragma once

// Where the control thread's events go: the log, and for tests a file.

#include <span>
#include <string>

#include "platform/os/files.h"
#include "protocol/cluster/status.h"

namespace sc {

class Reporter {
 public:
  explicit Reporter(std::string server) : server_(std::move(server)) {}
  // For tests. The file is written at once, so that it shows all that a killed server did.
  Result<> append_events_to(const Path& file);

  void report(std::span<const Event> events);

 private:
  std::string server_;
  Fd events_;
};

}  // namespace sc
