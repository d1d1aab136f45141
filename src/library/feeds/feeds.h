#pragma once

// The agent's optional outputs for programs that don't know Spanclock: NTP on loopback, and
// ClockBound's segments. One thread serves them. It reads the page as any application does, and
// shares nothing else with the agent, so it can't hold up a sync. A feed that can't have its port
// or its files says so in the log, and keeps trying.

#include <memory>
#include <optional>
#include <thread>

#include "common/wire/address.h"
#include "platform/os/files.h"

namespace sc {

struct FeedOptions {
  Path page;
  std::optional<Address> ntp;
  Path clockbound_dir;  // empty: no segments
  Path servers_folder;  // see server_runs_here
};

class Feeds {
 public:
  // Null if no feed is asked for. Segments outlast the object, as the page outlasts its agent.
  static std::unique_ptr<Feeds> start(const FeedOptions& options);
  Feeds(const Feeds&) = delete;
  Feeds& operator=(const Feeds&) = delete;
  ~Feeds();

 private:
  Feeds() = default;

  Waker stop_;
  std::thread thread_;
};

}  // namespace sc
