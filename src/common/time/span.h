#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time/rates.h"
#include "common/time/units.h"

namespace sc {

// Added to each edge once, where a span leaves the protocol for an application. It covers skew
// between CPUs, and clock jumps too small for a witness or a peer to notice.
inline constexpr Duration kReadMargin = 10us;
// What a healthy host stays under.
inline constexpr Duration kPromisedHalfWidth = 5ms;

// Contains cluster time.
struct Span {
  ClusterTime earliest;
  ClusterTime latest;

  Duration half_width() const { return (latest - earliest + 1ns) / 2; }
  ClusterTime center() const { return earliest + (latest - earliest) / 2; }
  // Crossed edges prove some assumption wrong.
  bool crossed() const { return earliest > latest; }
  Span padded(Duration margin) const { return {earliest - margin, latest + margin}; }

  bool operator==(const Span&) const = default;
  void fields(auto& visit) { visit(earliest, latest); }
};

inline Span intersect(const Span& a, const Span& b) {
  return {std::max(a.earliest, b.earliest), std::min(a.latest, b.latest)};
}

inline Span hull(const Span& a, const Span& b) {
  return {std::min(a.earliest, b.earliest), std::max(a.latest, b.latest)};
}

// `span`, after a counter advanced by a signed amount between `least` and `most`.
inline Span aged(const Span& span, Duration least, Duration most, const Rates& rates) {
  return {span.earliest + rates.cluster_per_tick.least(least),
          span.latest + rates.cluster_per_tick.most(most)};
}

// One unbroken timescale, and the limits that are fixed for its life. A later era has a higher id.
struct Era {
  uint64_t id = 0;  // 0: none yet
  uint32_t oscillator_ppm = 0;
  uint32_t slew_ppm = 0;
  Duration refuse{};  // reads fail past this half-width

  [[gnu::always_inline]] Rates rates() const { return {oscillator_ppm, slew_ppm}; }
  // How long after the last hold a read can still succeed. Nodes that sync with each other but get
  // no pin widen at rho + beta.
  Duration readable_for() const {
    return refuse * 1'000'000 / std::max<uint32_t>(oscillator_ppm + slew_ppm, 1);
  }

  bool operator==(const Era&) const = default;
  void fields(auto& visit) { visit(id, oscillator_ppm, slew_ppm, refuse); }
  bool valid() const {
    return oscillator_ppm <= kLargestPpm && slew_ppm <= kLargestPpm && refuse >= 0ns &&
           refuse <= 1h;
  }
};

// What one node knows of cluster time, on its own oscillator.
struct Estimate {
  LocalTime as_of;
  Span span;
  // The horizon of the newest frame that the edges may derive from. Whoever combines estimates
  // keeps the highest basis of those that narrowed an edge; too high is safe, too low is not.
  ClusterTime basis;

  Span at(LocalTime ticks, const Rates& rates) const {
    return aged(span, ticks - as_of, ticks - as_of, rates);
  }

  bool operator==(const Estimate&) const = default;
  void fields(auto& visit) { visit(as_of, span, basis); }
};

}  // namespace sc
