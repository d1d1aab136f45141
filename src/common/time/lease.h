#pragma once

// A site or region that is cut off goes on steering, with pins that are *leased*: whatever derives
// from them counts only until the scope's time reaches their expiry. So a scope that has lost its
// history can wait them all out, and start again from the wider time. See spec/leases.md.

#include <optional>

#include "common/time/span.h"

namespace sc {

// From a frame's mark to its expiry.
inline constexpr Duration kLease = 10s;

// A live span proves that the scope has not started again since. So all spans that are live at one
// instant hold the same time, and may narrow each other and share their latest expiry. A span that
// is not live may be of another time, and no edge of a leased span may enter a base span.
inline bool is_live(const Span& leased, ClusterTime expiry) { return leased.latest <= expiry; }

// Whether programs may read a span. A leased one has an expiry, and a base span has none.
inline bool can_be_read(const Span& span, const Era& era, std::optional<ClusterTime> expiry) {
  return span.half_width() <= era.refuse && (!expiry || is_live(span, *expiry));
}

struct Leased {
  Estimate estimate;
  ClusterTime expiry;

  bool live_at(LocalTime ticks, const Rates& rates) const {
    return is_live(estimate.at(ticks, rates), expiry);
  }
};

// Hosts give a leased span up this long before its expiry, so that the page has the base span
// before any read is refused.
inline constexpr Duration kLeaseNotice = 500ms;

// No read of a leased span comes closer than this to its expiry. So a read from before a resume and
// one from after it are at least so far apart, both in real time and in the scope's.
inline constexpr Duration kAcrossAResume = 100ms;

inline bool serves_hosts(const Span& leased, ClusterTime expiry) {
  return is_live(leased, expiry - kLeaseNotice);
}

// Goes with a host's span if any edge of that may be leased.
struct HeldLease {
  ClusterTime expiry;
  std::optional<Estimate> base;  // takes that span's place at the end

  bool operator==(const HeldLease&) const = default;
};

inline std::optional<ClusterTime> expiry_of(const std::optional<HeldLease>& lease) {
  return lease ? std::optional{lease->expiry} : std::nullopt;
}

}  // namespace sc
