#pragma once

// Follows the file to which all servers append their events.

#include <string>
#include <vector>

#include "protocol/cluster/status.h"
#include "run/testbed.h"

namespace sc::lab {

struct LoggedEvent {
  NodeId server = 0;
  Duration at{};  // by the true clock
  Event event;
};

class EventLog {
 public:
  // `testbed` must outlive it.
  static Result<EventLog> open(const Testbed& testbed);

  // What was added since the last call.
  std::vector<LoggedEvent> read();
  uint64_t unreadable_lines() const { return unreadable_; }  // a kill can cut one short

  // The last server elected, unless it has stepped down or `on_kill` named it since.
  std::optional<NodeId> steerer() const { return steerer_; }
  void on_kill(NodeId server);

 private:
  EventLog(const Testbed& testbed, Fd file) : testbed_(&testbed), file_(std::move(file)) {}
  std::optional<LoggedEvent> parse(std::string_view line) const;
  void follow_office(const LoggedEvent& logged);

  const Testbed* testbed_;
  Fd file_;
  std::string unfinished_;
  uint64_t unreadable_ = 0;
  std::optional<NodeId> steerer_;
  Epoch epoch_ = 0;
};

}  // namespace sc::lab
