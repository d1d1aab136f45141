#pragma once

// Exchanges between hosts and servers that were recorded on real machines, for `[machines] trace`.

#include <map>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "common/time/span.h"

namespace sc::lab {

class Recording {
 public:
  struct Delays {
    Duration out{};  // from the host to the server
    Duration back{};
    bool operator==(const Delays&) const = default;
  };

  // CSV with the columns site, machine, server, sent_us, out_us and back_us, in any order.
  static Result<Recording> parse(std::string_view text);

  // Fails unless every machine of the site, of which there is one at least, asked each of its first
  // `servers` servers.
  Result<> covers(uint32_t site, uint32_t servers) const;
  // Of the exchange that began nearest to `time`, as the recording repeats. `host` and `server`
  // count within the site, which must be covered. Hosts are dealt to its machines in turn.
  Delays at(uint32_t site, uint32_t host, uint32_t server, Duration time) const;

 private:
  struct Exchange {
    Duration sent{};
    Delays delays;
  };
  struct Machine {
    int64_t number = 0;
    std::map<int64_t, std::vector<Exchange>> by_server;  // each in order of time
  };

  std::map<int64_t, std::vector<Machine>> sites_;
  Duration first_ = kLargestDuration;
  Duration period_{};
};

}  // namespace sc::lab
