#pragma once

// Commit waits in bulk: one read and one timer serve them all.
//
// A push goes to its thread's lane, and wakes nobody unless it is the lowest. The taker moves the
// lanes into one order, reads the clock, and releases all that lie below `earliest`. The timer only
// says when to look: nothing but a read releases a wait.

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "library/reader/lanes.h"
#include "library/reader/process_mark.h"
#include "library/reader/reader.h"
#include "library/reader/wait_order.h"
#include "platform/os/fd.h"

namespace sc {

// Results are spanclock_error values, and spanclock.h describes the calls. They may throw
// std::bad_alloc, and then lose no wait.
class WaitQueue {
 public:
  WaitQueue(Reader& reader, Fd timer);

  int push(ClusterTime time, uint64_t tag);
  int take(std::span<uint64_t> tags, Duration timeout, size_t& count);
  int cancel(uint64_t tag);
  int fd();
  void shut_down();

  // A forked child shares the timer with its parent, and may have the locks and lists in any state.
  // It must call nothing else, not even the destructor.
  bool is_inherited() const { return owner_.is_another_process(); }

 private:
  static constexpr size_t kLanes = 16;

  struct alignas(kApart) Lane {
    std::mutex mutex;
    std::vector<QueuedWait> waits;
  };

  bool make_room_for(uint64_t number);

  // These need `mutex_`.
  void drop_cancelled();  // after `collect`
  void collect();
  void merge_batches();
  int release(std::span<uint64_t> tags, size_t& count);
  bool is_cancelled(const QueuedWait& wait) const;
  // The timer fires `spin` early. They return false, and leave it alone, if less than that remains.
  bool set_alarm(Duration spin);
  bool set_timer_for(ClusterTime time, Duration spin);
  ClusterTime lowest_time() const;

  Reader& reader_;
  Fd timer_;
  const Owner owner_;
  std::atomic<bool> shut_down_ = false;
  std::array<Lane, kLanes> lanes_;
  alignas(kApart) std::atomic<uint64_t> pushed_ = 0;

  // How many pushes have failed, been taken, or been cancelled and dropped.
  alignas(kApart) std::atomic<uint64_t> ended_ = 0;
  // The timer fires in time for this and anything later. A push below it must set the timer.
  std::atomic<ClusterTime> alarm_for_ = ClusterTime::max();

  alignas(kApart) std::mutex mutex_;
  std::array<std::vector<QueuedWait>, kLanes> batches_;  // on their way from the lanes to `order_`
  WaitOrder order_;
  // A tag's pushes below that number are cancelled.
  std::unordered_map<uint64_t, uint64_t> cancelled_;
  size_t cancels_ = 0;  // since those were last dropped
  Duration next_search_{};
  bool watched_ = false;  // an event loop has the timer
};

}  // namespace sc
