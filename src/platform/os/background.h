#pragma once

#include <future>
#include <optional>
#include <thread>

#include "common/time/units.h"

namespace sc {

// Work that may block, as on a name server or a disk, on a thread that lasts only as long as the
// work does. Nothing here waits for it, not even the destructor, so it must own all that it uses.
template <class T>
class Background {
 public:
  bool running() const { return result_.valid(); }

  // What is still running is abandoned. If no thread is to be had, nothing runs.
  template <class Work>
  void start(Work work) {
    std::packaged_task<T()> task(std::move(work));
    result_ = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      result_ = {};
    }
  }

  // The result, once, if it comes within `patience`.
  std::optional<T> collect(Duration patience = 0s) {
    if (!running() || result_.wait_for(patience) != std::future_status::ready) return std::nullopt;
    return result_.get();
  }

 private:
  std::future<T> result_;
};

}  // namespace sc
