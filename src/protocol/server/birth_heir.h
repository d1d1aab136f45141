#pragma once

// Whether a scope's steerer can build on the first pins that the cluster has committed, as on a
// frame of its own. Otherwise it must allow for lost frames, which widens its pins for a second.
//
// It can if a quorum's tokens are older than those pins. A rival's frame would need a permit, which
// is later than the pins, and so would have voided one of the tokens.

#include <map>
#include <optional>
#include <vector>

#include "protocol/server/claimant.h"
#include "protocol/steering/messages.h"

namespace sc {

class BirthHeir {
 public:
  struct Heirloom {
    Frame frame;
    Claimant::Voters voters;  // whose tokens are older
  };

  // Just before a round's probes leave, and with its replies.
  void on_probe(const Claimant& claimant);
  void on_round(const std::vector<ProbeReply>& replies, const Claimant& claimant);
  // The steerer has made a frame, which any later birth must follow.
  void on_frame() { reported_.clear(); }
  std::optional<Heirloom> inherit(const Permit& permit, const Roster& roster,
                                  const Claimant& claimant, const Claimant::Voters& present) const;

 private:
  using Tokens = std::map<ServerId, uint64_t>;

  Tokens probed_with_;
  Tokens tokens_;
  std::map<ServerId, Instant> reported_;  // by each anchor, after those tokens were given
};

}  // namespace sc
