#pragma once

// A trail bounds T over the last kDelay, which is T' over the next (see delay.h).
//
// A span alone gives that by the rate limits, at a cost of 35 us at the far end. An anchor knows
// better, from its pins. So its answers carry a trail, and a host's reads follow that until it
// ends.

#include <array>
#include <cstdint>

#include "common/time/delay.h"
#include "common/time/exchange.h"

namespace sc {

// For so many ticks, each edge of a span runs at its own rate. Then it widens as usual.
struct Course {
  RateRange per_tick;  // the lower edge's is `slow`, even where that is the faster
  int32_t earliest_lasts = 0;
  int32_t latest_lasts = 0;

  // `span`, once the counter has advanced by between `least` and `most`.
  Span moved(const Span& span, Duration least, Duration most, const RateRange& usual) const {
    const Duration lower = std::min(std::max(least, 0ns), Duration{earliest_lasts});
    const Duration upper = std::min(std::max(most, 0ns), Duration{latest_lasts});
    return {span.earliest + per_tick.slow.down(lower) + usual.least(least - lower),
            span.latest + per_tick.fast.up(upper) + usual.most(most - upper)};
  }
  // What is left of it after `ticks`, which is not negative.
  Course after(Duration ticks) const;
};

struct SpanOnCourse {
  Span span;
  Course course;

  Span at(Duration ticks, const Rates& rates) const {
    return course.moved(span, ticks, ticks, rates.cluster_per_tick);
  }
  SpanOnCourse after(Duration ticks, const Rates& rates) const {
    return {at(ticks, rates), course.after(ticks)};
  }
};

// T was in `first` kDelay of real time before `as_of`, and in `last` at `as_of`. In between it
// stayed within the straight lines that join their edges.
struct Trail {
  LocalTime as_of;
  Span first;
  Span last;

  // The same about another instant, and so wider.
  Trail at(LocalTime ticks, const Rates& rates) const;
  // T', from `as_of` on.
  SpanOnCourse delayed(const Era& era, const Rates& rates) const;
  bool operator==(const Trail&) const = default;
};

// It holds if either does. Both must be as of one instant.
inline Trail hull(const Trail& a, const Trail& b) {
  return {a.as_of, hull(a.first, b.first), hull(a.last, b.last)};
}

// A trail, by how it differs from what an answer alone would give. All zeros is always true.
struct PackedTrail {
  static constexpr Duration kUnit = 512ns;

  struct Edge {
    uint8_t first_inward = 0;
    uint8_t last_outward = 0;

    bool operator==(const Edge&) const = default;
    void fields(auto& visit) { visit(first_inward, last_outward); }
  };
  Edge earliest;
  Edge latest;

  // `learned` is what `learn` made of that answer, or is wider.
  Trail unpacked(const Estimate& learned, const Rates& rates) const;
  bool operator==(const PackedTrail&) const = default;
  void fields(auto& visit) { visit(earliest, latest); }
};

// What an anchor knows of T from `from` to `until` on its own counter: it is above the lower of two
// lower edges, and below the higher of two upper ones.
struct Track {
  struct Lines {
    LocalTime as_of;
    Span span;
    RateRange per_tick;  // as in Course

    Span at(LocalTime ticks) const {
      return {span.earliest + per_tick.slow.down(ticks - as_of),
              span.latest + per_tick.fast.up(ticks - as_of)};
    }
  };
  Lines past;  // up to its newest pin
  Lines held;  // from that on
  LocalTime from;
  LocalTime until;

  // For the answer to a request that was `received`, which leaves at `replying` or later.
  PackedTrail trail(const Answer& answer, LocalTime received, LocalTime replying, const Era& era,
                    const Rates& rates) const;
};

// The fewest and the most ticks of a sound counter in kDelay.
inline std::array<Duration, 2> ticks_in_delay(const Era& era) {
  static_assert(kDelay % 1'000'000 == 0ns);
  const Duration drift = kDelay / 1'000'000 * era.oscillator_ppm;
  return {kDelay - drift, kDelay + drift};
}

}  // namespace sc
