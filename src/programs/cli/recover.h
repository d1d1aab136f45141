#pragma once

// What `recover` for the cluster shares with `recover` for one site or region.

#include "programs/cli/commands.h"
#include "protocol/recovery/word.h"

namespace sc::cli {

// After this, the time is back or the servers say what they wait for.
inline constexpr Duration kOutcomeTakes = 3s;

Word word_of(const RecoverOptions& options);
// Lists what these flags vouch for.
void explain_word(Word word, Duration down_for, std::optional<ClusterTime> not_before = {});
// Stops the command unless the operator agrees.
void confirm();

void recover_scope(const RecoverOptions& options);

}  // namespace sc::cli
