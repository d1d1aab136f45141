#include "protocol/cluster/scope_table.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {

std::vector<ServerId> Electorate::all() const {
  std::vector<ServerId> both = voters.all();
  for (const ServerId voter : old.all()) {
    if (!has(both, voter)) both.push_back(voter);
  }
  return both;
}

void ScopeFloor::raise(const ScopeFloor& other) {
  if (other.era.id > era.id) era = other.era;
  if (other.saved_horizon > saved_horizon) lead = other.lead;
  saved_horizon = std::max(saved_horizon, other.saved_horizon);
  hold = std::max(hold, other.hold);
  framed_in = std::max(framed_in, other.framed_in);
  leased_until = std::max(leased_until, other.leased_until);
}

const ScopeEntry* ScopeTable::find(ScopeKey key) const {
  const auto found = std::ranges::find(entries, key, &ScopeEntry::key);
  return found == entries.end() ? nullptr : &*found;
}

bool ScopeTable::has_voter(ServerId server) const {
  return std::ranges::any_of(
      entries, [&](const ScopeEntry& entry) { return has(entry.electorate.all(), server); });
}

bool ScopeTable::has_endless_spans() const {
  return upgraded ? std::ranges::any_of(entries, &ScopeEntry::endless)
                  : !entries.empty() || raised_in != 0;
}

const Member* ScopeTable::find_former(ServerId server) const {
  const auto found = std::ranges::find(former, server, &Member::id);
  return found == former.end() ? nullptr : &*found;
}

}  // namespace sc
