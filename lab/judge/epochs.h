#pragma once

// The fourth promise: one steering epoch takes effect, and none is used twice.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "judge/report.h"
#include "protocol/cluster/status.h"
#include "scenario/nodes.h"

namespace sc::lab {

// A paused steerer may learn late that its frame had committed, so what counts is when the frame
// was proposed: before any newer epoch's commit.
class EpochCheck {
 public:
  explicit EpochCheck(const std::vector<Node>& nodes) : nodes_(&nodes) {}

  void on_event(NodeId server, RunTime at, const Event& event);

  std::vector<std::string> violations() const;
  std::vector<Takeover> takeovers() const;  // elections in the measured time
  uint64_t frames() const { return frames_; }
  std::string steerer() const;  // of the highest epoch

 private:
  struct Term {
    NodeId steerer = 0;
    std::optional<RunTime> elected;
    std::optional<NodeId> rival;  // steered in it too, or was elected to it again
    std::optional<std::pair<uint64_t, RunTime>> proposal;  // the newest, by sequence
    RunTime last_committed_proposal = -kEndOfTime;
    RunTime first_commit = kEndOfTime;
  };

  const std::vector<Node>* nodes_;
  std::map<Epoch, Term> terms_;
  uint64_t frames_ = 0;
};

}  // namespace sc::lab
