#pragma once

// What release 0.6.0 sends or stores at feature level 4, and this release only steps over.

#include <optional>

#include "protocol/cluster/scope_table.h"

namespace sc {

struct RetiredSpan {
  ScopeId id = 0;
  Era era;
  Span span;
  ClusterTime basis;

  void fields(auto& visit) { visit(id, era, span, basis); }
};

struct RetiredTie {
  PerScope<std::optional<RetiredSpan>> spans;
  Generation generation;
  uint64_t floor_era = 0;

  void fields(auto& visit) { visit(spans, generation, floor_era); }
};

}  // namespace sc
