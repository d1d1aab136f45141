#pragma once

// Which other servers a server polls.
// The number in a round is small, and does not grow with the cluster.

#include <vector>

#include "protocol/cluster/topology.h"
#include "protocol/server/sent_polls.h"

namespace sc {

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
