#pragma once

// Threads that work side by side, but for one short step that each takes in order.

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace sc::ledger {

// Calls `work(unsigned worker)` on that many threads, and waits for them.
void on_threads(unsigned workers, const auto& work) {
  std::vector<std::jthread> threads;
  threads.reserve(workers);
  for (unsigned worker = 0; worker < workers; ++worker) threads.emplace_back(work, worker);
}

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
