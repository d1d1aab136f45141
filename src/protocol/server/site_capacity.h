#pragma once

// What the other servers of this one's site have found their networks to carry, in requests a
// second. A server finds its own capacity only by being overloaded. One that has just started names
// no pace until then, and so draws the hosts of neighbours that do. It starts from theirs instead.

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

class SiteCapacity {
 public:
  // `capacity` is 0 if that server knows none.
  void on_reply(ServerId from, uint32_t capacity) { told_[from] = capacity; }

  // The median of the other members of `self`'s site; or, while most know none, the highest
  // known. It is 0 unless over a third of the site know theirs, and two at least, since hosts leave
  // one weak server, and the others must have room for them. Several paced servers slow most hosts,
  // so the rest would stay nearly full, and never meet enough trouble to learn from.
  uint32_t of_neighbours(const Roster& roster, ServerId self) const {
    const Member* own = roster.find(self);
    if (own == nullptr) return 0;
    std::vector<uint32_t> known;
    for (const auto& [server, capacity] : told_) {
      const Member* member = capacity > 0 && server != self ? roster.find(server) : nullptr;
      if (member != nullptr && member->site == own->site) known.push_back(capacity);
    }
    const size_t members = roster.members_in(own->site_id());
    if (known.size() < std::max<size_t>(members / 3 + 1, 2)) return 0;
    std::ranges::sort(known);
    return known[std::clamp<size_t>(members / 2, 2, known.size()) - 1];
  }

 private:
  std::map<ServerId, uint32_t> told_;
};

}  // namespace sc
