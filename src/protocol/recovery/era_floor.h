#pragma once

// What the cluster's next era must begin above.
//
// A position doesn't order what two registers know of the time: old disks that have been through an
// election outrank the last ones written. So whenever a server gives up one register for another,
// the floor of the first goes on in the second. Only a new frame replaces it.

#include <optional>

#include "common/base/bytes.h"
#include "protocol/recovery/wall_estimate.h"

namespace sc {

// Each part is the highest that any of the frames had, but the lead is that of the newest.
struct EraFloor {
  Era era;  // id 0: no frame is known
  ClusterTime horizon;
  ClusterTime saved_horizon;
  Duration hold{};
  std::optional<Duration> lead;  // as in Frame. Absent: nobody knows
  bool lead_is_of_most = false;  // anchors. Otherwise one slow wall clock may have given it

  // The frames of earlier releases have no lead, so that comes from the server that held one.
  static EraFloor of(ByteView payload, const WallEstimate& holders);
  // True if that changes it.
  bool raise(const EraFloor& other);
  // An upper edge for the time when the usual wall clock reads this. Nothing if the lead is
  // unknown, or if that clock has gone back past the newest frame.
  std::optional<ClusterTime> carried(Duration wall) const;

  bool operator==(const EraFloor&) const = default;
  void fields(auto& visit) { visit(era, horizon, saved_horizon, hold, lead, lead_is_of_most); }
  bool valid() const;
};

}  // namespace sc
