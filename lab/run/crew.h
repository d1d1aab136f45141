#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/result.h"

namespace sc::lab {

// Threads for work on thousands of nodes at once. They last as long as the run, because a child
// process dies with the thread that started it.
class Crew {
 public:
  using Job = std::function<Result<>(size_t index)>;

  explicit Crew(unsigned threads);

  // Calls `job` for each index below `count`, and returns when all are done or one has failed.
  // For one caller at a time.
  Result<> for_each(size_t count, const Job& job);

 private:
  void work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any begun_;
  std::condition_variable ended_;
  const Job* job_ = nullptr;
  size_t next_ = 0;
  size_t count_ = 0;
  size_t busy_ = 0;
  Result<> outcome_;
  std::vector<std::jthread> threads_;
};

}  // namespace sc::lab
