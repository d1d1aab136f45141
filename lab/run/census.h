#pragma once

// Reads what the agents say of themselves on their pages: their requests, and why they are wide.

#include <memory>
#include <thread>
#include <vector>

#include "judge/judge.h"
#include "platform/page/layout.h"
#include "protocol/agent/report.h"
#include "run/testbed.h"

namespace sc::lab {

// Nothing, until an agent has written the page.
std::optional<AgentNotes> notes_on(const PageView& page);

// How many more files this process may map.
size_t spare_mappings();

// What a host's agent is doing, in its own words.
std::string state_of(const Testbed& testbed, NodeId host);

class Census {
 public:
  // Every page must exist. `testbed` and `judge` must outlive it.
  static Result<std::unique_ptr<Census>> open(const Testbed& testbed, Judge& judge);

  // 1 unless there are too few mappings for all hosts. Counts are then scaled up.
  size_t hosts_per_sample() const { return stride_; }
  // `origin` is the true time at which RunTime is zero.
  void start(Duration origin);
  // Returns the mean of what the exchange with a server adds to a host's half-width.
  Duration stop();

 private:
  struct Sample {
    NodeId host = 0;
    PageView page;
    uint64_t requests = 0;  // as last seen
  };

  Census(const Testbed& testbed, Judge& judge, size_t stride)
      : testbed_(testbed), judge_(judge), stride_(stride) {}
  uint64_t sweep();

  const Testbed& testbed_;
  Judge& judge_;
  size_t stride_;
  std::vector<Sample> samples_;
  size_t sweeps_ = 0;
  Duration hops_{};
  int64_t hop_count_ = 0;
  std::jthread thread_;
};

}  // namespace sc::lab
