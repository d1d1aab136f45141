#pragma once

// What one round of a site's or region's steerer builds its frame on. Which frames count as lost,
// whether the time may step and whether leases must be waited out anew all follow from that.

#include <optional>

#include "protocol/server/claimant.h"

namespace sc {

struct Footing {
  enum class Kind : uint8_t {
    nothing,     // so it makes no frame
    spans,       // the anchors' own, and this term's last frame if that is of the same time
    carry,       // this term's last frame, which is of an earlier era, with none lost since
    birth,       // the first pins that the cluster has committed
    wider_time,  // a resume
  };

  Kind kind = Kind::nothing;
  Claimant::Allowance allowance;
  bool on_last_frame = false;  // this term's still binds
};

// What a round has to choose from.
struct Prospects {
  Era era;                 // of the round
  Era last;                // of this term's last frame. Id 0: it has made none
  bool closed = false;     // the term has closed the scope since that frame
  bool unborn = false;     // the cluster has yet to take first pins of the scope in `era`
  bool may_lease = false;  // the scope may go on by leased pins until then
  bool own_eras = false;   // its time may be from feature level 4, which no lease bounds
  std::optional<Claimant::Allowance> voters;  // by `Claimant::to_go_on`
  std::optional<Claimant::Voters> heirs;      // whose tokens are older than the birth
  // Those that have waited out all leases, if a resume is worth trying.
  std::optional<Claimant::Allowance> after_wait;
};

Footing footing_of(const Prospects& prospects);

}  // namespace sc
