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

// In one host's data folder, with a time that neither the date nor a second host has reached.
struct LoneFile {
  Address host;
  Duration ahead{};  // of the date
};

// What the steerer knows of the ways to a new era.
struct EraAdvice {
  Word needed = Word::hosts_gone_walls_right;  // the weakest that begins one at once, if any does
  std::vector<std::string> silent;             // the members that it must cover
  bool old_disks = false;                      // from below kDatedErasLevel, and not vouched for
  bool era_missed = false;                     // by the disks
  bool may_go_on = false;                      // in the same era, on the word that nobody steered
  Word given = Word::none;
  Duration walls_behind{};  // the servers', behind other clocks
  std::optional<LoneFile> lone_file;
};

// Nothing where the quorum has the better account.
std::optional<Wait> wait_in(Outage::Cause cause, Duration so_far, Duration left,
                            const EraAdvice& advice);
Wait wait_for_other_steerer(const Address& host, Duration so_far);
Wait wait_for_walls(const std::string& server, Duration so_far);

// All that hosts and the other servers are told of the steerer's decision.
Outage outage_of(Outage::Cause cause, uint32_t seconds_to_era, Word word);
std::optional<Wait> wait_in(const Outage& outage, Duration so_far);

}  // namespace sc
