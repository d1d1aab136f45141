#pragma once

// A server's polls of other servers: whom to ask, and which replies answer a poll that it sent.
// The number in a round is small, and does not grow with the cluster.

#include <deque>
#include <optional>
#include <vector>

#include "common/wire/datagram.h"
#include "protocol/cluster/topology.h"
#include "protocol/steering/messages.h"

namespace sc {

// Those that await a reply. They are timed on one counter.
class SentPolls {
 public:
  void add(uint64_t nonce, ServerId server, LocalTime now);
  void on_departure(const Departure& departure);
  // The two messages of the exchange, if the reply is the first to a poll of that server.
  std::optional<Link> on_reply(ServerId from, const PollReply& reply, LocalTime received);
  size_t count_to(ServerId server) const;

 private:
  struct Asked {
    uint64_t nonce = 0;
    ServerId server = 0;
    LocalTime sent;
  };

  std::deque<Asked> asked_;
};

class Polls {
 public:
  // What a server needs beyond time from its own site's anchors, which it always asks for.
  struct Needs {
    bool links = false;              // it is an anchor, and measures the others
    bool far_time = false;           // its own site's pins don't arrive
    bool sources = false;            // too few of its site's anchors give it time
    bool any_source = false;         // it has no good time at all
    std::vector<ServerId> tightest;  // as in Peers, if it measures links
    std::vector<ServerId> pinned;    // likewise, the servers that have a row in the frame
  };

  void set_roster(const Roster& roster, const Member& self);
  std::vector<ServerId> targets(const std::vector<ServerId>& anchors, const Topology& topology,
                                const Needs& needs, const SentPolls& sent);

 private:
  void add_links(const std::vector<ServerId>& ring, size_t most,
                 const std::vector<ServerId>& tightest, const SentPolls& sent,
                 std::vector<ServerId>& targets) const;

  ServerId self_ = 0;
  SiteId site_ = 0;
  // In roster order from this server, so that the load spreads.
  std::vector<ServerId> near_;
  std::vector<ServerId> far_;
  size_t round_ = 0;
};

}  // namespace sc
