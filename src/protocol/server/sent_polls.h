#pragma once

// The polls that await a reply. They are timed on one counter. A reply that was matched with a
// later poll than its own would make a span too narrow.

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "common/wire/datagram.h"
#include "protocol/steering/messages.h"

namespace sc {

class SentPolls {
 public:
  void add(uint64_t nonce, ServerId server, LocalTime now);
  void on_departure(const Departure& departure);
  // The two messages of the exchange, if the reply is the first to a poll of that server.
  std::optional<Link> on_reply(ServerId from, const PollReply& reply, LocalTime received);
  size_t count_to(ServerId server) const;
  // For each site that has answered no poll since, how long ago a reply was due. `trip` gives the
  // round trip to a server, if that is known.
  std::map<SiteId, Duration> lateness(const Topology& topology,
                                      const std::function<std::optional<Duration>(ServerId)>& trip,
                                      LocalTime now) const;

 private:
  struct Asked {
    uint64_t nonce = 0;
    ServerId server = 0;
    LocalTime sent;
  };

  std::deque<Asked> asked_;
  std::map<ServerId, LocalTime> answered_;  // when the last poll that it answered was sent
};

}  // namespace sc
