#pragma once

// A reply that takes long to make, for any number of HTTP clients. A handler keeps its thread and
// its socket while it waits, even if the client has gone. So only a few may wait, and the others
// get the last reply at once.

#include <chrono>
#include <mutex>
#include <optional>
#include <semaphore>

#include "common/time/units.h"
#include "tools/monitor/http.h"

namespace sc {

class SharedReply {
 public:
  static constexpr int kMostWaiting = kHttpConnections / 2;

  // A reply is made again once it is older than `fresh_for`. Those who can't wait for that get it
  // up to the age `oldest`, and otherwise status 503.
  SharedReply(Duration fresh_for, Duration oldest) : fresh_for_(fresh_for), oldest_(oldest) {}

  // For any thread. Only one at a time is in `make`.
  HttpReply get(const std::function<HttpReply()>& make);

 private:
  using Steady = std::chrono::steady_clock;

  std::optional<HttpReply> made_after(Steady::time_point time);

  Duration fresh_for_;
  Duration oldest_;
  std::counting_semaphore<kMostWaiting> places_{kMostWaiting};
  std::mutex making_;
  std::mutex mutex_;  // guards the next two
  std::optional<HttpReply> last_;
  Steady::time_point made_at_;
};

}  // namespace sc
