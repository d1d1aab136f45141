#pragma once

// What is kept of an event while its order is judged, and what two such records prove.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/time/scope.h"

namespace sc::ledger {

// Where a record starts, in eight bytes. Locations sort as the input does.
struct Location {
  uint32_t block = 0;
  uint32_t line = 0;  // within the block, from 0

  auto operator<=>(const Location&) const = default;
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
  doubtful,  // its span has been widened over a window
  unlisted,  // the list may lack a window there, so its span has been widened over all time
};

// An edge. Ids that share a time are in the order of their `unique`.
using Position = std::pair<int64_t, uint64_t>;

struct Stamp {
  static constexpr uint64_t kNoUnique = UINT64_MAX;  // above that of any id

  PerScope<Edges> spans;  // zeros where `origin` has 0
  Origin origin;
  Trust trust = Trust::sound;
  Location place;
  uint64_t unique = kNoUnique;  // of an id that is judged by its serial order

  Position start(Scope scope) const {
    return {spans[scope].earliest, unique == kNoUnique ? 0 : unique};
  }
  Position end(Scope scope) const { return {spans[scope].latest, unique}; }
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

}  // namespace sc::ledger
