#pragma once

// One timer for each of many hosts. They ring up to a millisecond late, and never early.

#include <vector>

#include "scenario/nodes.h"

namespace sc::lab {

class TimerWheel {
 public:
  TimerWheel(size_t hosts, Duration now) : due_(hosts), next_(now / kStep) {}

  // Instead of the host's last.
  void set(NodeId host, Duration due) {
    const int64_t step = std::max(due / kStep + 1, next_);
    if (std::exchange(due_[host], step) != step) slot(step).push_back(host);
  }

  // Replaces `hosts` with those of the earliest step that has passed. False if none has.
  bool take_step(Duration now, std::vector<NodeId>& hosts) {
    if (next_ > now / kStep) return false;
    hosts.clear();
    std::erase_if(slot(next_), [&](NodeId host) {
      if (due_[host] == next_) {
        hosts.push_back(host);
        due_[host] = 0;
      }
      // One that is due a whole turn later stays. Any other has been set anew.
      return due_[host] < next_ || (due_[host] - next_) % kSlots != 0;
    });
    ++next_;
    return true;
  }

 private:
  static constexpr Duration kStep = 1ms;
  static constexpr int64_t kSlots = 2048;

  std::vector<NodeId>& slot(int64_t step) { return slots_[step % kSlots]; }

  std::vector<std::vector<NodeId>> slots_{kSlots};
  std::vector<int64_t> due_;  // in steps; 0: not set
  int64_t next_;              // step to take
};

}  // namespace sc::lab
