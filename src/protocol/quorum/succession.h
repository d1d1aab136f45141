#pragma once

// The order in which servers stand for election. Raft draws its timeouts at random; fixed turns
// make the first attempt almost always the only one. The order bears on speed alone.

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc::quorum {

struct Seat;

// So many servers each have a turn to themselves. Their turns end within one takeover timeout.
inline constexpr uint32_t kSingleTurns = 8;

// The seats' indexes: a few from the front of each site in turn, then the rest, scattered.
std::vector<size_t> order_of_succession(std::span<const Seat> seats);

// How many turns the server at that place in the order waits.
uint32_t turns_before(uint32_t place);

}  // namespace sc::quorum
