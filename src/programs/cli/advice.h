#pragma once

// What a placement of servers will and won't survive, and what its geography allows.

#include <map>
#include <string>
#include <vector>

#include "tools/admin/view.h"

namespace sc::cli {

// Fails if the servers can't all reach each other with the files that are written for them, in
// which each binds its own address.
Result<> check_reach(const std::vector<Member>& members);

std::vector<std::string> placement_warnings(const Roster& roster);

// `zones` are by a server's name. Two sites may use one name for different zones.
std::vector<std::string> zone_warnings(const Roster& roster,
                                       const std::map<std::string, std::string>& zones);

// Warns of each site that a change has made unmasked, or left with only a vote.
void warn_of_new_sources(const Roster& before, const Roster& after);

// For each scope whose expected half-width can't be met: why, and what to expect instead.
std::vector<std::string> geography_warnings(const Roster& roster,
                                            const std::vector<SitePair>& pairs);

// A floor above half of a round trip can't be true, and would make stamps wrong.
Result<> check_floors(const Settings& settings, const std::vector<SitePair>& pairs);

}  // namespace sc::cli
