#pragma once

// What one `spanclock recover` vouches for, and all that comes of it on the server that it asks.
// The server holds one at most, from its offer on. Dropping it ends the order for a forced
// election, the credit for an outage, and every count that either had begun.

#include <optional>
#include <vector>

#include "common/time/awake_time.h"
#include "protocol/cluster/roster.h"
#include "protocol/recovery/word.h"

namespace sc {

// The word of `--down-for`, once a steerer has taken it.
struct DownFor {
  Duration length{};
  Epoch epoch = 0;      // it holds in no other term
  bool probed = false;  // the anchors have been asked since, so their reports are later than it
  std::optional<LocalTime> first_reports;  // when those came
  bool spent = false;                      // by a frame, which has yet to commit
  std::optional<Result<>> result;
};

struct OperatorClaim {
  // The cluster as the operator was shown it. The claim is about no other.
  struct Shown {
    uint64_t signs_of_life = 0;  // any more show that the cluster isn't stuck after all
    bool needed = false;         // this server wasn't the steerer
    uint64_t roster_version = 0;
    std::vector<ServerId> silent;  // the only members that a forced election does without

    bool operator==(const Shown&) const = default;
  };

  uint64_t ticket = 0;
  Shown shown;
  LocalTime offered;
  LocalTime expires;
  uint64_t beat = 0;  // the steerer's, when it last offered the ticket

  // Until then the server campaigns, and may win without the silent members.
  AwakeTime forces_until;
  Word word = Word::none;        // that came with that order
  std::optional<uint64_t> echo;  // the challenge that the command last repeated

  bool declared = false;  // its word has been written to the register
  std::optional<DownFor> down_for;
};

}  // namespace sc
