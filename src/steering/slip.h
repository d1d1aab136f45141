#pragma once

// How far a server's counter has run ahead of all its site peers' since its oscillator began, and
// how far behind. A sound counter can do so too, so this proves no fault. But if the counter is
// wild then the peers' are sound, and whatever is measured on it holds once its slip is charged.

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "time/span.h"

namespace sc {

struct Slip {
  using Unit = std::chrono::duration<uint32_t, std::micro>;

  uint32_t gained_us = 0;
  uint32_t lost_us = 0;

  Duration gained() const { return Unit{gained_us}; }
  Duration lost() const { return Unit{lost_us}; }

  // What was added after `earlier`.
  Slip since(const Slip& earlier) const {
    return {gained_us - std::min(gained_us, earlier.gained_us),
            lost_us - std::min(lost_us, earlier.lost_us)};
  }
  // By how much the counter may overstate the signed time from here to `other`.
  Duration until(const Slip& other) const {
    return other.since(*this).gained() + since(other).lost();
  }
  // A span that was aged on the counter while it slipped by this much.
  Span widen(const Span& span) const { return {span.earliest - gained(), span.latest + lost()}; }

  bool operator==(const Slip&) const = default;
  void fields(auto& visit) { visit(gained_us, lost_us); }
};

}  // namespace sc
