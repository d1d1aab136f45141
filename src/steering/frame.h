#pragma once

// A frame holds each site's newest pin, and all that the pins before it still demand.
//
// The rule: some cluster time T within the rate limits passes through every pin ever committed.
// A pin says that T was in a span when an anchor's counter read a certain value. It also *holds*
// for a short time ahead, during which its edges run at 1 - beta and 1 + beta of that counter. So
// an anchor that hears nothing for that long widens at beta, not at the drift bound.

#include <optional>
#include <vector>

#include "cluster/roster.h"
#include "steering/link.h"
#include "time/span.h"

namespace sc {

// Cluster times from other servers lie within a century after 1970, give or take a few years.
inline bool plausible(ClusterTime time) {
  return time.time_since_epoch() > -kLargestDuration / 32 &&
         time.time_since_epoch() < kLargestDuration / 4 * 3;
}
inline bool plausible(const Span& span) {
  return plausible(span.earliest) && plausible(span.latest);
}

// What a set of pins allows a new pin at one instant. The two may be in either order.
struct Limit {
  ClusterTime ceiling;  // the highest lower edge
  ClusterTime floor;    // the lowest upper edge

  bool operator==(const Limit&) const = default;
  void fields(auto& visit) { visit(ceiling, floor); }
  bool valid() const { return plausible(ceiling) && plausible(floor); }
};

// A set of pins, summed up as their limit at a row's instant.
struct Bound {
  Limit limit;
  ClusterTime horizon;  // that of the newest frame among them

  bool operator==(const Bound&) const = default;
  void fields(auto& visit) { visit(limit, horizon); }
  bool valid() const { return plausible(horizon); }
};

struct Row {
  SiteId site = 0;
  ServerId anchor = 0;
  Instant at;
  Span pin;
  Bound own;                    // this pin, and the earlier ones on its oscillator
  std::optional<Bound> legacy;  // pins on oscillators that no row has any more
  Duration reserve{};           // the policy's half-width when every site last reported
  Slip slip;                    // of the anchor's counter, at the instant
  uint16_t unseen_us = 0;       // as its report had it, up to 65 ms

  bool operator==(const Row&) const = default;
  void fields(auto& visit) { visit(site, anchor, at, pin, own, legacy, reserve, slip, unseen_us); }
  bool valid() const {
    return plausible(at.ticks) && plausible(pin) && reserve >= 0ns && reserve < 24h;
  }
};

inline constexpr Duration kLongestHold = 10s;

struct Frame {
  Era era;
  // No valid T exceeds this until the last hold has ended. It rises with each frame, so it also
  // orders them.
  ClusterTime horizon;
  // No frame's horizon passes the highest of these that a majority has on disk.
  ClusterTime saved_horizon;
  Duration hold{};  // of this frame's own pins, in ticks
  std::vector<Row> rows;

  const Row* row(SiteId site) const {
    const auto found = std::ranges::find(rows, site, &Row::site);
    return found == rows.end() ? nullptr : &*found;
  }

  bool pins(OscillatorId oscillator) const {
    return std::ranges::any_of(rows,
                               [&](const Row& row) { return row.at.oscillator == oscillator; });
  }

  void fields(auto& visit) { visit(era, horizon, saved_horizon, hold, rows); }
  bool valid() const {
    return plausible(horizon) && plausible(saved_horizon) && hold >= 0ns && hold <= kLongestHold &&
           rows.size() <= kMostAnchors;
  }
};

// A committed pin, as its anchor is told of it. It stays true for its whole era.
struct Pin {
  Era era;
  Instant at;
  Span span;
  Duration hold{};
  ClusterTime horizon;
  Slip slip;  // at the instant

  // What it says of an instant of its oscillator.
  Estimate estimate(LocalTime ticks, const Rates& rates) const {
    const Duration held = std::clamp(ticks - at.ticks, 0ns, hold);
    const Span edges{span.earliest + rates.held_per_tick.least(held),
                     span.latest + rates.held_per_tick.most(held)};
    const Duration rest = ticks - at.ticks - held;
    return {ticks, aged(edges, rest, rest, rates), horizon};
  }

  void fields(auto& visit) { visit(era, at, span, hold, horizon, slip); }
  bool valid() const {
    return plausible(at.ticks) && plausible(span) && plausible(horizon) && !span.crossed() &&
           hold >= 0ns && hold <= kLongestHold;
  }
};

}  // namespace sc
