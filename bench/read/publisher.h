#pragma once

#include <thread>

#include "reader/host.h"

namespace sc::test {

// Keeps a page fresh.
class Publisher {
 public:
  Publisher(const std::string& page, Duration half_width, const ClockOptions& options = {})
      : host_(page, options) {
    host_.move_to("region", "site");
    host_.sync(half_width);
    host_.page().publish_utc(host_.scopes.cluster, kEra, {true_time()});
    thread_ = std::jthread([this, half_width](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) host_.sync(half_width);
    });
  }

 private:
  Host host_;
  std::jthread thread_;
};

}  // namespace sc::test
