#pragma once

// Finds lists of references in a form that the input doesn't read. Taken for one missing id, such a
// list would be merely unproved, and the claims in it would go unchecked.
//
// Ids may hold separators too. So a missing id is a list if it has a separator that no event's id
// has, or if cutting it at those that its own event's id lacks gives the id of an event.

#include <atomic>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/ledger/sorter.h"

namespace sc::ledger {

constexpr std::string_view kSeparators = ",;| \t\r\n[{";
using Separators = uint64_t;  // a bit for each
constexpr uint64_t kSetsOfSeparators = 1 << kSeparators.size();

Separators separators_in(std::string_view id);
// The pieces between `cuts`, without blanks, quotes and closing brackets. None if there are no
// cuts.
std::vector<std::string_view> items_of(std::string_view list, Separators cuts);

// Workers may add at the same time.
class UnreadLists {
 public:
  UnreadLists(unsigned workers, size_t memory_bytes) : signs_(workers, memory_bytes) {}

  // For every event, before the calls below.
  void add_id(Separators separators);
  // The event's reference at this position is to an id that no event has.
  Result<> add_missing(unsigned worker, const Stamp& event, uint16_t position,
                       Separators separators);
  // An item of that reference is an event's id.
  Result<> add_found_item(unsigned worker, const Stamp& event, uint16_t position);
  // The first event that has such a list.
  Result<std::optional<Stamp>> first();

 private:
  // A reference's come out of the sorter in this order.
  enum Sign : uint8_t { kMayBeList, kMissing, kSigns };

  Result<> add(unsigned worker, const Stamp& event, uint16_t position, Sign sign);

  std::atomic<Separators> in_ids_ = 0;
  Sorter signs_;
};

}  // namespace sc::ledger
