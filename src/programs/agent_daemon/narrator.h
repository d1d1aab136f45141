#pragma once

// Turns changes in an agent's report into log lines. A healthy agent logs nothing after its start.

#include <string>
#include <vector>

#include "platform/os/log.h"
#include "protocol/agent/report.h"

namespace sc {

class Narrator {
 public:
  struct Line {
    Level level = Level::info;
    std::string text;
  };

  std::vector<Line> news(const AgentReport& report);

 private:
  void tell_state(const AgentReport& report, std::vector<Line>& lines);

  AgentCounts told_;
  AgentState state_ = AgentState::searching;
  bool state_told_ = false;
  bool told_unknown_site_ = false;
  bool told_out_of_bound_ = false;
  AgentState told_state_ = AgentState::searching;
  uint8_t told_other_site_ = 0;
  uint64_t state_since_ = 0;  // in rounds, as is the next
  uint64_t quiet_until_ = 0;
};

}  // namespace sc
