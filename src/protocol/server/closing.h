#pragma once

// When a site or region may start again from the wider time, as if no pin had ever been leased:
// rules 12 and 13 of spec/leases.md. Every lease must have lapsed, and the new time must be above
// all that was read under them.

#include <optional>

#include "protocol/steering/permits.h"

namespace sc {

// What a steerer knows of the leased pins that it or any rival may have made.
struct OldLeases {
  Duration counted{};       // by a sound counter, since after the last of them
  ClusterTime floor;        // above their expiries, as far as the voters' memories or disks show
  bool remembered = false;  // that is from their memories
  Span cluster;             // its time now, by a sound anchor
  // Spans that release 0.6.0 gave at feature level 4 may still be read. Those have no expiry.
  bool endless = false;
};

// Zero once that has come.
Duration left_to_close(const OldLeases& old, const Permit& permit);

}  // namespace sc
