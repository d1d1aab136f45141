#pragma once

// What `status` says while a steerer makes no frames: why, the one command that helps, and what
// that vouches for.

#include <optional>
#include <string>
#include <vector>

#include "common/wire/address.h"
#include "protocol/cluster/outage.h"
#include "protocol/cluster/status.h"
#include "protocol/recovery/word.h"

namespace sc {

// What the steerer knows of the ways to a new era.
struct EraAdvice {
  // The weakest that begins one soon. Word::none: the operator must name a time too.
  Word needed = Word::hosts_gone_walls_right;
  std::vector<std::string> silent;  // the members that it must cover
  std::vector<std::string> objections;
  bool may_go_on = false;  // in the same era, on the word that nobody steered
  bool all_given = false;  // an operator has already said all that helps
};

// Nothing where the quorum has the better account. `left` is absent if no era begins by itself.
std::optional<Wait> wait_in(Outage::Cause cause, Duration so_far, std::optional<Duration> left,
                            const EraAdvice& advice);
Wait wait_for_other_steerer(const Address& host, Duration so_far);

// All that hosts and the other servers are told of the steerer's decision.
Outage outage_of(Outage::Cause cause, uint32_t seconds_to_era, Word word);
std::optional<Wait> wait_in(const Outage& outage, Duration so_far);

}  // namespace sc
