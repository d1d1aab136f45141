#pragma once

// Threads that work side by side, but for one short step that each takes in order.

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>

namespace sc::ledger {

// Calls `work` on that many threads, and waits for them. Workers may wait for each other, so none
// begins until all threads exist. Throws std::runtime_error if the system gives too few.
void on_threads(unsigned workers, const std::function<void(unsigned worker)>& work);

class Turns {
 public:
  // Calls `step` after those of all lower numbers. So every number from 0 must be taken.
  // A step that has to wait is made by the thread that frees it. Waking its own thread for it would
  // put the scheduler's delay between every two steps.
  void take(uint64_t number, const auto& step) {
    std::unique_lock lock(mutex_);
    if (number != next_) {
      waiting_.emplace(number, std::cref(step));
      passed_.wait(lock, [&] { return next_ > number; });
      return;
    }
    step();
    while (const auto freed = waiting_.extract(++next_)) freed.mapped()();
    lock.unlock();
    passed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable passed_;
  uint64_t next_ = 0;
  std::map<uint64_t, std::function<void()>> waiting_;
};

}  // namespace sc::ledger
