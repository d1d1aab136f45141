#pragma once

// What is kept of an event while its order is judged, and what two such records prove.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/time/scope.h"

namespace sc::ledger {

// Where a record starts. Locations sort as the input does.
class Location {
 public:
  static constexpr unsigned kLineBits = 44;
  static constexpr size_t kMostFiles = size_t{1} << (64 - kLineBits);

  Location() = default;
  Location(uint64_t file, uint64_t line, uint64_t offset)
      : rank_(file << kLineBits | line), offset_(offset) {}

  size_t file() const { return rank_ >> kLineBits; }
  uint64_t line() const { return rank_ % (uint64_t{1} << kLineBits); }
  uint64_t rank() const { return rank_; }  // both in one number
  uint64_t offset() const { return offset_; }
  Location further(uint64_t lines, uint64_t bytes) const {
    return {file(), line() + lines, offset_ + bytes};
  }
  auto operator<=>(const Location&) const = default;

 private:
  uint64_t rank_ = 0;
  uint64_t offset_ = 0;
};

// A span as a ledger gives it: any 64-bit integers.
struct Edges {
  int64_t earliest = 0;
  int64_t latest = 0;

  bool operator==(const Edges&) const = default;
};

// A wider read is refused.
inline constexpr int64_t kWidestSpanNs = 500'000'000;

// A commit stamp or an id was taken no earlier than this. It is the latest edge of a span. To keep
// rising, an id may pass that edge by a healthy span's 10 ms, and by one nanosecond more.
constexpr int64_t earliest_behind(int64_t commit_stamp) {
  constexpr int64_t kLongestLeadNs = kWidestSpanNs + 10'000'000 + 1;
  return std::max(commit_stamp, INT64_MIN + kLongestLeadNs) - kLongestLeadNs;
}

// For each scope, the number of the timescale that an event has a span in, or 0 if it has none.
using Origin = PerScope<uint16_t>;

// What its host's list of doubtful windows has made of a stamp.
enum class Trust : uint8_t {
  sound,
  padded,      // its spans have been widened by the margin of their clear time
  backdated,   // one reaches back to a sync from before its host's reboot
  doubtful,    // its span has been widened over a window
  unlisted,    // the list may lack a window there, so its span has been widened over all time
  beside_gap,  // the same, because another event shows that one of its host's lists was lost
};

// An edge. Ids that share a time are in the order of their `unique`.
using Position = std::pair<int64_t, uint64_t>;

struct Stamp {
  static constexpr uint64_t kNoUnique = UINT64_MAX;  // above that of any id
  static constexpr uint64_t kDigest = uint64_t{1} << 63;

  PerScope<Edges> spans;  // zeros where `origin` has 0
  Origin origin;
  Trust trust = Trust::sound;
  bool lost_a_span = false;  // its host's lists left it one in another scope
  Location place;
  // Of an id that is judged by its serial order. Once a list has changed the spans, it is kDigest
  // and a digest of what was written, so that records which differed still do.
  uint64_t unique = kNoUnique;

  Position start(Scope scope) const {
    return {spans[scope].earliest, unique < kDigest ? unique : 0};
  }
  Position end(Scope scope) const {
    return {spans[scope].latest, unique < kDigest ? unique : kNoUnique};
  }
  bool same_spans(const Stamp& other) const {
    return origin == other.origin && spans == other.spans && unique == other.unique;
  }
  Scope widest_scope() const {
    if (origin.cluster() != 0) return Scope::cluster;
    return origin[Scope::region] != 0 ? Scope::region : Scope::site;
  }
};

// From the best to the worst.
enum class Verdict : uint8_t { proved, unproved, unrelated, contradicted };
inline constexpr size_t kVerdicts = 4;

// Judges the claim that `first` came before `second`.
inline Verdict judge(const Stamp& first, const Stamp& second, Scope scope) {
  if (first.end(scope) < second.start(scope)) return Verdict::proved;
  return second.end(scope) < first.start(scope) ? Verdict::contradicted : Verdict::unproved;
}

struct Ruling {
  Verdict verdict = Verdict::unrelated;
  std::optional<Scope> scope;  // the narrowest that gives this verdict
};

// Asks `Verdict judge_in(Scope)` about every scope in which both have the same timescale, since any
// of them may have the narrower spans. A contradiction outweighs a proof, and a proof an overlap.
Ruling judge_in_shared_scopes(const Origin& a, const Origin& b, const auto& judge_in) {
  Ruling ruling;
  for (const Scope scope : {Scope::site, Scope::region, Scope::cluster}) {
    if (a[scope] == 0 || a[scope] != b[scope]) continue;
    const Verdict verdict = judge_in(scope);
    if (verdict == Verdict::contradicted) return {verdict, scope};
    if (verdict < ruling.verdict) ruling = {verdict, scope};
  }
  return ruling;
}

inline Ruling judge(const Stamp& first, const Stamp& second) {
  return judge_in_shared_scopes(first.origin, second.origin,
                                [&](Scope scope) { return judge(first, second, scope); });
}

// A claim's resolution is the most by which its first event may truly have come after its second.
// So if the two were further apart than that, they came in the claimed order.
inline constexpr uint64_t kNoResolution = UINT64_MAX;

// `Edges overlap_in(Scope)` gives the second's earliest edge, and the first's latest. Each shared
// scope sets a limit, and the least holds. But no other scope may excuse a contradiction.
uint64_t resolution_of(Ruling ruling, const Origin& a, const Origin& b, const auto& overlap_in) {
  uint64_t least = kNoResolution;
  for (const Scope scope : kScopes) {
    if (a[scope] == 0 || a[scope] != b[scope]) continue;
    if (ruling.verdict == Verdict::contradicted && scope != ruling.scope) continue;
    const auto [from, to] = overlap_in(scope);
    if (to <= from) return 0;
    if (from != INT64_MIN && to != INT64_MAX)  // as an unlisted event has
      least = std::min(least, static_cast<uint64_t>(to) - static_cast<uint64_t>(from));
  }
  return least;
}

inline uint64_t resolution_of(Ruling ruling, const Stamp& first, const Stamp& second) {
  return resolution_of(ruling, first.origin, second.origin, [&](Scope scope) {
    return Edges{second.spans[scope].earliest, first.spans[scope].latest};
  });
}

}  // namespace sc::ledger
