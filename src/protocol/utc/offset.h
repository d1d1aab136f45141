#pragma once

// How far UTC is from cluster time. docs/utc.md says what is guaranteed, and
// journal/internals-in-detail.md#from-docsutcmd has the argument.

#include <optional>

#include "common/time/delay.h"

namespace sc {

struct UtcScale {};
// Unix time: nanoseconds since 1970, in days of 86,400 seconds. It steps at a leap second.
using UtcTime = std::chrono::time_point<UtcScale, Duration>;

// Contains UTC.
struct UtcSpan {
  UtcTime earliest;
  UtcTime latest;

  Duration half_width() const { return (latest - earliest + 1ns) / 2; }
  UtcSpan padded(Duration margin) const { return {earliest - margin, latest + margin}; }

  bool operator==(const UtcSpan&) const = default;
};

// When the time of one era read `at`, UTC was ahead of it by between `least` and `most`.
//
// That rests on no clock of whoever holds it. So it stays true however late it arrives, and through
// whatever node, and the era's rate limits extend it to any other time.
struct UtcOffset {
  // A leap second is announced at least this long ahead.
  static constexpr Duration kLeapNotice = 1h;
  // Clocks take a leap second within this long of midnight.
  static constexpr Duration kLeapTakes = 2s;
  // While references vote, every node's offset is younger than this.
  static constexpr Duration kFresh = 2s;

  ClusterTime at;
  Duration least{};
  Duration most{};
  bool leap = false;  // a leap second may come at the nearest midnight

  // From UTC and the time, both of one instant.
  static UtcOffset of(const UtcSpan& utc, bool leap, const Span& time,
                      const RateRange& real_per_cluster);

  // It allows anything, and so withdraws an older offset from whoever gets it.
  static UtcOffset unknown(ClusterTime at) { return {at, -kUnknown, kUnknown}; }
  bool known() const { return half_width() < kUnknown; }

  // The same, as of another time.
  UtcOffset moved(ClusterTime to, const RateRange& real_per_cluster) const {
    const Duration elapsed = to - at;
    UtcOffset there{.at = to,
                    .least = least + (real_per_cluster.least(elapsed) - elapsed),
                    .most = most + (real_per_cluster.most(elapsed) - elapsed),
                    .leap = leap};
    // An offset knows nothing of a leap second that is over, or not yet announced.
    if (leap || elapsed < -1s || elapsed > kLeapNotice) [[unlikely]]
      there.allow_for_leaps_since(*this);
    return there;
  }

  Duration half_width() const { return (most - least + 1ns) / 2; }
  Duration center() const { return least + (most - least) / 2; }
  bool misses(const UtcOffset& other) const { return least > other.most || most < other.least; }
  UtcSpan utc() const {
    return {UtcTime{at.time_since_epoch() + least}, UtcTime{at.time_since_epoch() + most}};
  }
  // Whether its numbers are safe to work with. Decoding doesn't check that, because a bad offset
  // must not cost a message its time.
  bool reasonable() const {
    constexpr Duration kFarthest = kLargestDuration / 2;
    return at >= ClusterTime{-24h} && at <= ClusterTime{kLargestDuration} && least >= -kFarthest &&
           least <= most && most <= kFarthest;
  }

  bool operator==(const UtcOffset&) const = default;
  void fields(auto& visit) { visit(at, least, most, leap); }

 private:
  static constexpr Duration kUnknown = kLargestDuration / 2;

  void allow_for_leaps_since(const UtcOffset& origin);
};

// The offset of delayed time, which applications read, when that read `stamp`. It is the offset
// that the time itself had kDelay before.
inline UtcOffset offset_of_stamp(const UtcOffset& offset, ClusterTime stamp,
                                 const RateRange& real_per_cluster) {
  UtcOffset then = offset.moved(stamp - kDelay, real_per_cluster);
  then.at = stamp;
  return then;
}

// UTC at the instant of an application's read.
inline UtcSpan utc_of(const Span& read, const UtcOffset& offset,
                      const RateRange& real_per_cluster) {
  return {offset_of_stamp(offset, read.earliest, real_per_cluster).utc().earliest,
          offset_of_stamp(offset, read.latest, real_per_cluster).utc().latest};
}

// `newer`, with each edge of `older` that is better. If they contradict each other, the references
// were wrong, and `older` counts for nothing.
UtcOffset best_edges(UtcOffset newer, const std::optional<UtcOffset>& older,
                     const RateRange& real_per_cluster);

// Keeps the one that is nearer to `now`, whole. Only the servers that count the votes can tell
// whether an older edge still has references behind it.
//
// `news` is all that a server has. If that is no offset, one that is no longer fresh is withdrawn:
// its references may have been dismissed, and a restart has made the server forget that.
void keep_newest(std::optional<UtcOffset>& held, const std::optional<UtcOffset>& news,
                 ClusterTime now);

}  // namespace sc
