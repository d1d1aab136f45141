#pragma once

// What is kept of an event while its order is judged, and what two such records prove.

#include <algorithm>
#include <cstdint>
#include <optional>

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

struct Stamp {
  PerScope<Edges> spans;  // zeros where `origin` has 0
  Origin origin;
  bool doubtful = false;  // its span has been widened over a doubtful window
  Location place;

  bool same_spans(const Stamp& other) const {
    return origin == other.origin && spans == other.spans;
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
inline Verdict judge(const Edges& first, const Edges& second) {
  if (first.latest < second.earliest) return Verdict::proved;
  return second.latest < first.earliest ? Verdict::contradicted : Verdict::unproved;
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
  return judge_in_shared_scopes(first.origin, second.origin, [&](Scope scope) {
    return judge(first.spans[scope], second.spans[scope]);
  });
}

}  // namespace sc::ledger
