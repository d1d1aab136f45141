#pragma once

// Takes a census of hosts now and then, on a thread of its own, for as long as one is wanted. So
// no scrape waits for the network, and however many watch, the servers are asked no more often.

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "tools/fleet/census.h"

namespace sc {

class CensusThread {
 public:
  static constexpr Duration kPeriod = 2s;  // longer if a census is slow

  // `target` is called on that thread. Nothing: no census is wanted now.
  explicit CensusThread(std::function<std::optional<CensusTarget>()> target);

  // Null if the last period brought none.
  std::shared_ptr<const Census> latest() const;

 private:
  void run(const std::stop_token& stop);

  std::function<std::optional<CensusTarget>()> target_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Census> latest_;
  std::jthread thread_;
};

}  // namespace sc
