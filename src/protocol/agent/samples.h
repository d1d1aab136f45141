#pragma once

// What an agent's exchanges with one server have shown.

#include <optional>

#include "protocol/agent/counter_watch.h"
#include "protocol/client/source.h"

namespace sc {

// What one answer, or the second best of several, says in one scope.
struct ScopeNews {
  std::optional<Estimate> time;
  Duration prompt{};  // the half-width that it would have had, had no packet been late
  PackedParts parts;  // of the server's own span
};
using News = PerScope<ScopeNews>;

struct Samples {
  News last;
  RoundTrips path;  // without the server's queue
  CounterWatch watch;
  bool slipped = false;  // the last two answers are further apart than late packets explain
};

}  // namespace sc
