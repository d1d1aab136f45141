#pragma once

// All of a host's doubtful windows, in bounded room.

#include <optional>
#include <vector>

#include "common/time/scope.h"
#include "common/time/slot.h"

namespace sc {

struct DoubtList {
  static constexpr size_t kMostWindows = 32;

  // Every window that the host has found since this time is in the list. Absent: that is unknown.
  std::optional<ClusterTime> complete_since;
  std::vector<Span> windows;  // in order, and apart

  // The list covers all that it did, and `window`. If it is full, its two closest windows merge.
  void add(Span window);
  // A window with no end yet would cover all the future for good.
  void add_if_ended(const DoubtfulWindow& window);
  // For stamps of that scope.
  DoubtList in_scope(Scope scope) const;

  bool operator==(const DoubtList&) const = default;
};

DoubtfulWindow in_scope(const DoubtfulWindow& window, Scope scope);

}  // namespace sc
