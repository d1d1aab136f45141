#pragma once

// How a scope's voters follow the roster: rules 6 and 11 of spec/scopes.md. Each function gives the
// lists that it changes the generation `next`, and leaves `ScopeTable::written` to its caller.

#include <vector>

#include "protocol/cluster/scope_table.h"

namespace sc {

// Changes that can't end, and names that have ended, may add up without limit. A table of this many
// bytes takes no more scopes or voters until some of those have gone. The largest roster stays
// below it even while all its servers, sites and regions are replaced at once.
inline constexpr size_t kCrowdedTable = size_t{128} << 10;

// Lists each scope that has a site which gives time, and begins a change wherever the roster calls
// for other voters. Until that ends the old list stays, however often the new one is replaced.
void follow_roster(ScopeTable& table, const Roster& roster, Generation next);

// Takes servers that an operator has vouched to be down off the old lists, so that the others can
// end those changes. A quorum of a shorter list may miss frames, so that voids the floors. A list
// of which members are still a quorum therefore stays as it is.
void give_up_voters(ScopeTable& table, const std::vector<ServerId>& down, Generation next);

}  // namespace sc
