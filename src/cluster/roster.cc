#include "cluster/roster.h"

#include <algorithm>

namespace sc {

uint64_t id_of(std::string_view name) {
  uint64_t hash = 0xcbf29ce484222325;  // FNV-1a
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 0x100000001b3;
  return std::max<uint64_t>(hash, 1);
}

const Member* Roster::find(ServerId id) const {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

}  // namespace sc
