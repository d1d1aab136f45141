#pragma once

// What the anchors are told of one frame of a site or region: rule 9 of spec/leases.md. A pin that
// keeps to its permit is a base pin. Any other is leased, and gives a base pin only by widening.

#include <algorithm>
#include <map>

#include "protocol/steering/messages.h"

namespace sc {

struct Leasing {
  // What each anchor's base pin must reach to. One that is missing has no permit.
  std::map<ServerId, Limit> permitted;
  ClusterTime expiry;
  ClusterTime unbroken_since;
  bool endless = false;  // at feature level 4, a pin needs neither permit nor lease

  std::optional<Span> base_of(ServerId anchor, const Span& pin) const {
    if (endless) return pin;
    const auto found = permitted.find(anchor);
    if (found == permitted.end()) return std::nullopt;
    return widened(pin, found->second);
  }
  bool leases_any(const Frame& frame) const {
    return std::ranges::any_of(frame.timelines.front().rows, [&](const Row& row) {
      return frame.is_fresh(row) && base_of(row.anchor, row.pin) != row.pin;
    });
  }
  Pins pins_for(ServerId anchor, Pin pin) const {
    Pins told{.unbroken_since = unbroken_since};
    const auto base = base_of(anchor, pin.span);
    if (base != pin.span) told.leased.push_back({pin, expiry});
    if (base) {
      pin.span = *base;
      told.pins.push_back(pin);
    }
    return told;
  }
};

}  // namespace sc
