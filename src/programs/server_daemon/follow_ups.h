#pragma once

// Sends replies with a transmit stamp, and each one's follow-up once that has come.

#include <array>

#include "platform/clock/clock.h"
#include "platform/os/udp.h"
#include "protocol/sync/follow_up.h"

namespace sc {

class FollowUps {
 public:
  // No other thread may take the socket's stamps.
  explicit FollowUps(UdpSocket& socket) : socket_(&socket) {}

  // False if the kernel refused it.
  bool send_reply(const Sending& reply, const Instant& replied);
  // Takes all stamps that wait. Returns how many follow-ups it sent.
  size_t send_due(ThreadClock& clock, const Baseline& baseline, const ServerKeys& keys);

 private:
  struct Awaited {
    uint64_t tag = 0;
    Address to;
    Ip from{};
    Header header;
    Mac mac{};
    Instant replied;
  };

  UdpSocket* socket_;
  uint64_t last_tag_ = 0;
  std::array<Awaited, 64> awaited_;  // by tag
};

}  // namespace sc
