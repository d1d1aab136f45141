#pragma once

#include <optional>

#include "common/wire/later.h"
#include "protocol/utc/reference.h"

namespace sc {

// What a server reports of UTC. The offsets are as of the report, if it has a span.
struct UtcStatus {
  std::optional<UtcOffset> offset;  // the one that it gives to hosts
  Duration age{};                   // of that
  ReferenceState state = ReferenceState::none;
  std::optional<UtcOffset> reference;  // by its own reference alone
  bool leap_list_expires = false;

  bool operator==(const UtcStatus&) const = default;
  void fields(auto& visit) { visit(offset, age, state, reference, leap_list_expires, later()); }
};

}  // namespace sc
