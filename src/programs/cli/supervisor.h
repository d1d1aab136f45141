#pragma once

// The processes of a local cluster. None outlives this object, or this process however it ends.

#include <list>

#include "platform/os/process.h"
#include "platform/os/signals.h"
#include "programs/cli/local_cluster.h"

namespace sc::cli {

class Supervisor {
 public:
  struct Process {
    LocalNode node;
    Path log;
    Child child;
  };

  Supervisor() = default;
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { stop_all(); }

  // The process stays at this address until it is dismissed.
  Result<const Process*> start(const LocalNode& node, const Path& log);
  void dismiss(const Process* process);
  void stop_all();

  // Sleeps until a signal comes, a node ends or `timeout` (none: never) has passed. Returns a
  // sentence for each node that has ended, with its last words.
  std::vector<std::string> wait(std::optional<Duration> timeout);
  bool interrupted() const { return interrupted_; }

 private:
  // SIGPIPE is here so that a reader that leaves after "ready" doesn't end the cluster.
  Signals signals_{SIGINT, SIGTERM, SIGHUP, SIGCHLD, SIGPIPE};
  std::list<Process> processes_;
  bool interrupted_ = false;
};

}  // namespace sc::cli
