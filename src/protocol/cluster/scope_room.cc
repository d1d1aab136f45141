#include "protocol/cluster/scope_room.h"

#include "common/wire/codec.h"
#include "protocol/cluster/scope_changes.h"

namespace sc {
namespace {

constexpr size_t kRoom = std::numeric_limits<uint16_t>::max();
constexpr Generation kSomeGeneration{1, 1};

// An entry has two lists at most, and an outsider may come to be listed among the servers.
void enlarge(ScopeEntry& entry) {
  const size_t voters =
      std::max({entry.electorate.voters.servers.size(), entry.electorate.old.servers.size(),
                entry.last.old.servers.size()});
  const VoterList longest{std::vector<ServerId>(voters + 1)};
  entry.electorate = {.voters = longest, .old = longest};
  entry.last = {};
  entry.floor.framed_in = kSomeGeneration;
  entry.birth.emplace();
  entry.free_at.emplace();
}

}  // namespace

size_t room_needed(ScopeTable table, Roster roster) {
  if (roster.settings.feature_level < kOwnScopesLevel) return 0;
  roster.declare_sites_of_one();
  // These only choose among outsiders, which takes long.
  roster.settings.floors.clear();
  roster.settings.places.clear();
  follow_roster(table, roster, kSomeGeneration);
  for (ScopeEntry& entry : table.entries) enlarge(entry);
  table.former.insert(table.former.end(), roster.members.begin(), roster.members.end());
  table.freed_era = 1;
  return encode(table).size();
}

Result<> check_scope_room(const ScopeTable& table, const Roster& before, const Roster& after) {
  const size_t needed = room_needed(table, after);
  if (needed <= kRoom || needed <= room_needed(table, before)) return {};
  return fail("feature level {} would need {} bytes for its scopes, and has {}; {}",
              after.settings.feature_level, needed, kRoom,
              room_needed({}, after) > kRoom
                  ? "use fewer servers or regions, or shorter names"
                  : "sites and regions that have ended keep their room for about 18 minutes");
}

bool fits_its_room(const ScopeTable& table) { return encode(table).size() <= kRoom; }

}  // namespace sc
