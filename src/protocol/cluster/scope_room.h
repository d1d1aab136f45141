#pragma once

// The table of scopes is a later field of the configuration, and so has 64 KiB. It grows after an
// operator's change, by what the steerer and `recover` add, and neither of those may be refused.
// So the operator's change is refused unless there is room for all of that.

#include "protocol/cluster/scope_table.h"

namespace sc {

// The most bytes that `table` can come to need before the next change of an operator's.
size_t room_needed(ScopeTable table, Roster roster);

// One that needs no more room than before always passes, so that there is a way out.
Result<> check_scope_room(const ScopeTable& table, const Roster& before, const Roster& after);

// Whether it can be encoded in a configuration as it is.
bool fits_its_room(const ScopeTable& table);

}  // namespace sc
