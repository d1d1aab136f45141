#pragma once

// The agent's optional outputs for programs that don't know Spanclock: NTP on loopback, and
// ClockBound's segments. One thread serves them. It reads the page as any application does, and
// shares nothing else with the agent, so it can't hold up a sync.

#include <memory>
#include <optional>
#include <thread>

#include "common/base/result.h"
#include "common/wire/address.h"
#include "platform/os/files.h"

namespace sc {

struct FeedOptions {
  Path page;
  std::optional<Address> ntp;
  Path clockbound_dir;  // empty: no segments
};

class Feeds {
 public:
  // Null if no feed is asked for. Segments outlast the object, as the page outlasts its agent.
  static Result<std::unique_ptr<Feeds>> start(const FeedOptions& options);
  Feeds(const Feeds&) = delete;
  Feeds& operator=(const Feeds&) = delete;
  ~Feeds();

 private:
  Feeds() = default;

  Waker stop_;
  std::thread thread_;
};

}  // namespace sc
