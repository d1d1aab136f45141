#include "tools/ledger/unread_lists.h"

#include <array>

namespace sc::ledger {
namespace {

constexpr auto kBitOf = [] {
  std::array<uint16_t, 256> bits{};
  for (size_t i = 0; i < kSeparators.size(); ++i)
    bits[static_cast<uint8_t>(kSeparators[i])] = 1 << i;
  return bits;
}();

Separators bit_of(char c) { return kBitOf[static_cast<uint8_t>(c)]; }

}  // namespace

Separators separators_in(std::string_view id) {
  Separators found = 0;
  for (const char c : id) found |= bit_of(c);
  return found;
}

std::vector<std::string_view> items_of(std::string_view list, Separators cuts) {
  constexpr std::string_view kAround = " \"'()]}";
  std::vector<std::string_view> items;
  for (size_t start = 0, end = 0; cuts != 0 && start < list.size(); start = ++end) {
    while (end < list.size() && (bit_of(list[end]) & cuts) == 0) ++end;
    std::string_view item = list.substr(start, end - start);
    item.remove_prefix(std::min(item.find_first_not_of(kAround), item.size()));
    if (!item.empty()) items.push_back(item.substr(0, item.find_last_not_of(kAround) + 1));
  }
  return items;
}

// It reads first, since a store for every event would have the threads contend.
void UnreadLists::add_id(Separators separators) {
  if ((separators & ~in_ids_) != 0) in_ids_ |= separators;
}

Result<> UnreadLists::add(unsigned worker, const Stamp& event, uint16_t position, Sign sign) {
  const uint64_t place = event.place.rank();
  return signs_.add(worker,
                    {static_cast<int64_t>(place), uint64_t{position} * kSigns + sign, event});
}

Result<> UnreadLists::add_missing(unsigned worker, const Stamp& event, uint16_t position,
                                  Separators separators) {
  if (separators == 0) return {};
  if ((separators & ~in_ids_) != 0) TRY(add(worker, event, position, kMayBeList));
  return add(worker, event, position, kMissing);
}

Result<> UnreadLists::add_found_item(unsigned worker, const Stamp& event, uint16_t position) {
  return add(worker, event, position, kMayBeList);
}

Result<std::optional<Stamp>> UnreadLists::first() {
  std::optional<std::pair<int64_t, uint64_t>> suspect;
  std::optional<Stamp> found;
  const auto drained = signs_.drain([&](const Keyed& sign) {
    const std::pair reference(sign.key, sign.subkey / kSigns);
    if (sign.subkey % kSigns == kMayBeList) suspect = reference;
    if (sign.subkey % kSigns == kMissing && suspect == reference && !found) found = sign.stamp;
    return Result<>{};
  });
  return drained.map([&] { return found; });
}

}  // namespace sc::ledger
