#pragma once

// An administrator's client, which asks until it has a final answer.

#include "protocol/quorum/admin.h"
#include "world.h"

namespace sc::test {

using Ask = decltype(AdminRequest::ask);
using Answer = decltype(AdminReply::answer);

// In the epoch that `server` is in now.
std::vector<Ask> asks_for(World& world, Index server, const Change& change, uint64_t against);

// The last answer, which is pending if no final one came within `limit`.
Answer call(World& world, Index server, const std::vector<Ask>& asks, Duration limit = 10s);

Roster fetch_roster(World& world, Index server);

// Against the roster that `server` holds. If that is stale, asks anew in the steerer's epoch.
Outcome change(World& world, Index server, const Change& wanted, Duration limit = 10s);
Outcome add(World& world, Index server, Index newcomer, Duration limit = 10s);
Outcome remove(World& world, Index server, Index leaver, Duration limit = 10s);
Outcome transfer(World& world, Index server, Index successor, Duration limit = 10s);
Outcome recover(World& world, Index server, Word word = Word::none);

}  // namespace sc::test
