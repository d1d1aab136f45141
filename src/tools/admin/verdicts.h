#pragma once

// What the steerer makes of each member.

#include <algorithm>
#include <optional>

#include "tools/admin/view.h"

namespace sc {

// Nothing if no steerer answers, or the member's site gives no time.
inline std::optional<Fitness> verdict_on(const Member& member, const ClusterView& view) {
  const ServerStatus* status = view.freshest();
  if (status == nullptr) return std::nullopt;
  const auto found = std::ranges::find(status->verdicts, member.id(), &ServerFitness::server);
  return found == status->verdicts.end() ? std::nullopt : std::optional{found->fitness};
}

}  // namespace sc
