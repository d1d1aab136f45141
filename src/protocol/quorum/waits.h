#pragma once

// Says why a server can't go on, and what an operator can do about it.

#include <optional>

#include "protocol/quorum/election.h"

namespace sc::quorum {

// `so_far` is left at 0 where the wait began when the server last followed a steerer.
std::optional<Wait> reason_to_wait(const Context& context, const Election& election);

// The command that works if these members are down for good.
std::string_view way_on_without(const std::vector<ServerId>& lost, Roster roster);

}  // namespace sc::quorum
