#pragma once

// A server's last span, beside the wall clock of that instant. The wall clock is the only one that
// runs through a reboot, so the two give an estimate of the time afterwards. It is no proof: it
// only raises the start of a new era, unless an operator vouches for it.

#include <algorithm>
#include <optional>

#include "common/time/span.h"

namespace sc {

// A wall clock that leads the majority's by more is broken, and mustn't take the date with it.
inline constexpr Duration kFurthestWallLead = 1h;

struct WallEstimate {
  Era era;  // id 0: the server has never had the time
  Span span;
  Duration wall{};

  // Nothing for another era, or if the wall clock has gone back. It stops widening once no span
  // can be read any more.
  std::optional<Span> at(const Era& wanted, Duration wall_now) const {
    if (era.id == 0 || era != wanted || wall_now < wall || !dated(wall_now)) return std::nullopt;
    const Duration widening = std::min(wall_now - wall, era.readable_for());
    const Duration rest = wall_now - wall - widening;
    return aged({span.earliest + rest, span.latest + rest}, widening, widening, era.rates());
  }

  Duration lead() const { return span.center().time_since_epoch() - wall; }

  // Sums of such times can't overflow.
  static bool dated(Duration since_1970) {
    return since_1970 >= 0ns && since_1970 < kLargestDuration / 4 * 3;
  }

  void fields(auto& visit) { visit(era, span, wall); }
  bool valid() const {
    return dated(wall) && dated(span.earliest.time_since_epoch()) &&
           dated(span.latest.time_since_epoch());
  }
};

}  // namespace sc
