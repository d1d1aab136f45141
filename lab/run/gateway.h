#pragma once

// The commit waits of one busy host in one scope. They pass through the library's queue.

#include <spanclock/spanclock.h>

#include <memory>
#include <span>
#include <vector>

#include "common/time/span.h"
#include "scenario/scenario.h"

namespace sc::lab {

class Gateway {
 public:
  struct Wait {
    RunTime began;
    ClusterTime latest;
  };

  // `clock` must outlive it.
  static Result<Gateway> open(spanclock* clock);

  bool empty() const { return free_tags_.size() == waits_.size(); }
  // One that finds the queue full is given up.
  void push(const Wait& wait);
  // All that the queue releases now. They stay valid until the next call.
  std::span<const Wait> take();
  // How many of those a read right afterwards did not show to be past.
  uint64_t early() const { return early_; }

 private:
  struct Closer {
    void operator()(spanclock_queue* queue) const { spanclock_queue_close(queue); }
  };

  Gateway(spanclock* clock, spanclock_queue* queue) : clock_(clock), queue_(queue) {}
  std::optional<ClusterTime> earliest() const;

  spanclock* clock_;
  std::unique_ptr<spanclock_queue, Closer> queue_;
  std::vector<Wait> waits_;  // by tag
  std::vector<uint64_t> free_tags_;
  std::vector<Wait> released_;
  uint64_t early_ = 0;
};

}  // namespace sc::lab
