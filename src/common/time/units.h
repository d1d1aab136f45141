#pragma once

// The two timescales. They are separate types, so that they can't be mixed by accident.

#include <chrono>
#include <cstdint>

namespace sc {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

struct CounterScale {};
struct ClusterScale {};
// A reading of one node's counter. It means nothing on another oscillator.
using LocalTime = std::chrono::time_point<CounterScale, Duration>;
// Cluster time T, in nanoseconds since the Unix epoch.
using ClusterTime = std::chrono::time_point<ClusterScale, Duration>;

// No time or duration from outside the process may exceed this in size (2^62 ns: the year 2116).
inline constexpr Duration kLargestDuration{(int64_t{1} << 62) - 1};
// A timer that is not set.
inline constexpr LocalTime kNever{kLargestDuration};

// For waits and estimates. Edges of a span are scaled by `Rates`, which rounds outward.
inline Duration scaled(Duration length, double factor) {
  return std::chrono::round<Duration>(length * factor);
}

// Names an unbroken run of one counter. A reboot, a suspend or a detected jump starts a new one.
using OscillatorId = uint64_t;

struct Instant {
  OscillatorId oscillator = 0;
  LocalTime ticks;

  bool operator==(const Instant&) const = default;
  void fields(auto& visit) { visit(oscillator, ticks); }
};

// A node's counter and witness parted, so it went on under a new oscillator id. If one of the two
// is sound, it counted between `least` and `most` from `before` to `after`.
struct Parting {
  Instant before;
  Instant after;
  Duration least{};
  Duration most{};
};

}  // namespace sc
