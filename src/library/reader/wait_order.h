#pragma once

// Waits in the order of their times. Most arrive in that order, and pass through a plain list. A
// heap, at three times the cost, takes the rest.

#include <algorithm>
#include <deque>
#include <vector>

#include "common/time/units.h"

namespace sc {

struct QueuedWait {
  ClusterTime time;
  uint64_t number = 0;  // of its push
  uint64_t tag = 0;

  bool operator<(const QueuedWait& other) const {
    return time < other.time || (time == other.time && number < other.number);
  }
};

inline constexpr auto kHigher = [](const QueuedWait& a, const QueuedWait& b) { return b < a; };

class WaitOrder {
 public:
  size_t size() const { return rising_.size() + heap_.size(); }
  bool empty() const { return rising_.empty() && heap_.empty(); }

  void insert(const QueuedWait& wait) {
    // One distant time, such as a lease's end, must not send all that follow it to the heap.
    if (!rising_.empty() && wait < rising_.back() &&
        (rising_.size() == 1 || rising_.end()[-2] < wait)) {
      add_to_heap(rising_.back());
      rising_.pop_back();
    }
    if (rising_.empty() || rising_.back() < wait) {
      rising_.push_back(wait);
    } else {
      add_to_heap(wait);
    }
  }

  // These two need one that isn't empty.
  const QueuedWait& lowest() const { return lowest_is_rising() ? rising_.front() : heap_.front(); }
  void drop_lowest() {
    if (lowest_is_rising()) {
      rising_.pop_front();
    } else {
      std::ranges::pop_heap(heap_, kHigher);
      heap_.pop_back();
      if (heap_.empty()) heap_.shrink_to_fit();
    }
  }

  // Returns how many.
  size_t drop_if(const auto& unwanted) {
    const size_t dropped = std::erase_if(rising_, unwanted) + std::erase_if(heap_, unwanted);
    std::ranges::make_heap(heap_, kHigher);
    return dropped;
  }

 private:
  bool lowest_is_rising() const {
    return heap_.empty() || (!rising_.empty() && rising_.front() < heap_.front());
  }
  void add_to_heap(const QueuedWait& wait) {
    heap_.push_back(wait);
    std::ranges::push_heap(heap_, kHigher);
  }

  std::deque<QueuedWait> rising_;
  std::vector<QueuedWait> heap_;
};

}  // namespace sc
