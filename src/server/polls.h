#pragma once

// A server's polls of other servers, from their departure until their replies may be used.

#include <deque>
#include <vector>

#include "server/messages.h"
#include "wire/datagram.h"

namespace sc {

struct Exchange {
  ServerId server = 0;
  PollReply reply;
  Link link;
  Slip own_slip;  // as the poll left
};

class Polls {
 public:
  void sent(uint64_t nonce, ServerId server, LocalTime now, const Slip& own_slip);
  void on_departure(const Departure& departure);
  // The exchanges that a reply from a server of `site` makes usable. A long round trip hides a jump
  // that the server's own site would see, so one with another site waits for that site's word.
  std::vector<Exchange> on_reply(ServerId from, SiteId site, bool local, const PollReply& reply,
                                 LocalTime received);

 private:
  struct Asked {
    uint64_t nonce = 0;
    ServerId server = 0;
    LocalTime sent;
    Slip own_slip;
  };

  std::deque<Asked> asked_;
  std::vector<Exchange> unvouched_;
};

}  // namespace sc
