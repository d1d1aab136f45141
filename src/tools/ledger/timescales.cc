#include "tools/ledger/timescales.h"

#include <spanclock/spanclock.h>

#include <algorithm>
#include <cctype>

namespace sc::ledger {
namespace {

constexpr size_t kLongestName = SPANCLOCK_NAME_SIZE - 1;

bool same_in_any_case(std::string_view a, std::string_view b) {
  return std::ranges::equal(
      a, b, [](unsigned char x, unsigned char y) { return std::tolower(x) == std::tolower(y); });
}

}  // namespace

Scope scope_of_timescale(std::string_view text) {
  const std::string_view last = text.substr(text.rfind('/') + 1);
  if (same_in_any_case(last.substr(0, 5), "site:")) return Scope::site;
  return same_in_any_case(last.substr(0, 7), "region:") ? Scope::region : Scope::cluster;
}

Result<Origin> Timescales::origin(const OriginNames& names) {
  const std::scoped_lock lock(mutex_);
  const auto too_many = [] {
    return fail("the ledger has more than {} timescales, or combinations of them", kMostOrigins);
  };
  Origin origin;
  for (const Scope scope : kScopes) {
    if (!names[scope]) continue;
    const std::string_view name = *names[scope];
    if (name.size() > kLongestName)
      return fail("a timescale's name is longer than the limit of {} bytes", kLongestName);
    const size_t at =
        std::ranges::find_if(
            names_, [name](std::string_view known) { return same_in_any_case(known, name); }) -
        names_.begin();
    if (at == kMostOrigins) return too_many();
    if (at == names_.size()) names_.emplace_back(name);
    origin[scope] = static_cast<uint16_t>(at + 1);
  }
  if (std::ranges::find(origins_, origin) != origins_.end()) return origin;
  if (origins_.size() == kMostOrigins) return too_many();
  return origins_.emplace_back(origin);
}

std::string Timescales::name(uint16_t number) const {
  const std::scoped_lock lock(mutex_);
  return names_[number - 1];
}

bool Timescales::any_narrower() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(origins_, [](const Origin& origin) {
    return origin[Scope::region] != 0 || origin[Scope::site] != 0;
  });
}

Result<Origin> OriginCache::origin(const OriginNames& names) {
  key_.clear();
  for (const auto& name : names.all) {
    key_ += static_cast<char>(name ? std::min(name->size(), kLongestName + 1) + 1 : 0);
    if (name) key_ += *name;
  }
  if (last_ != nullptr && last_->first == key_) [[likely]]
    return last_->second;
  auto known = known_.find(key_);
  if (known == known_.end()) {
    const Origin origin = TRY(timescales_->origin(names));
    if (known_.size() == kMostOrigins) known_.clear();  // spellings in other cases are endless
    known = known_.emplace(key_, origin).first;
  }
  last_ = &*known;
  return known->second;
}

}  // namespace sc::ledger
