#pragma once

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "spanclock/spanclock.h"

namespace sc {

// A set of ids that knows its lowest. Ids mostly come rising, so it is a sorted list. One that is
// removed only gets a mark, until those are over half of the list. Most threads have one at a time,
// so one id is kept beside the list.
class IdsInFlight {
 public:
  size_t size() const { return size_ + (beside_ ? 1 : 0); }
  // It must not be empty.
  spanclock_id lowest() const {
    return beside_ && (size_ == 0 || !below(entries_[first_], *beside_)) ? *beside_
                                                                         : entries_[first_].id;
  }

  void add(spanclock_id id) {
    if (!beside_) [[likely]] {
      beside_ = id;
      return;
    }
    if (size_ == 0 || below(entries_.back(), id)) [[likely]]
      entries_.emplace_back().id = id;
    else
      entries_.insert(place_of(id), {id});
    ++size_;
  }

  // False if it is not there.
  bool remove(spanclock_id id) {
    if (beside_ && same(*beside_, id)) [[likely]] {
      beside_.reset();
      return true;
    }
    const auto found = place_of(id);
    if (found == entries_.end() || !same(found->id, id) || found->removed) return false;
    found->removed = true;
    if (--size_ == 0) {
      entries_.clear();
      first_ = 0;
    } else if (2 * size_ < entries_.size()) {
      std::erase_if(entries_, [](const Entry& entry) { return entry.removed; });
      first_ = 0;
    } else {
      while (entries_[first_].removed) ++first_;
    }
    return true;
  }

 private:
  struct Entry {
    spanclock_id id{};
    bool removed = false;
  };

  static bool same(spanclock_id a, spanclock_id b) {
    return a.time_ns == b.time_ns && a.unique == b.unique;
  }
  static bool below(const Entry& entry, spanclock_id id) {
    return std::tie(entry.id.time_ns, entry.id.unique) < std::tie(id.time_ns, id.unique);
  }

  // Ids mostly end in order too, so it tries the lowest before it searches.
  std::vector<Entry>::iterator place_of(spanclock_id id) {
    const auto first = entries_.begin() + static_cast<ptrdiff_t>(first_);
    if (size_ == 0 || !below(*first, id)) [[likely]]
      return first;
    return std::lower_bound(first, entries_.end(), id, below);
  }

  std::optional<spanclock_id> beside_;
  std::vector<Entry> entries_;
  size_t first_ = 0;  // that is not removed
  size_t size_ = 0;   // of those that are not removed
};

}  // namespace sc
