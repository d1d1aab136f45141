#pragma once

#include <optional>
#include <string_view>

#include "common/time/span.h"
#include "scenario/nodes.h"

namespace sc::lab {

// One call for the time, between two readings of the true clock.
struct Read {
  NodeId host = 0;
  RunTime began{};
  RunTime ended{};
  std::optional<Span> span;  // absent: refused
  Scope scope = Scope::cluster;
  ScopeId region = 0;  // of an answer in a region's scope: which region's time it is
};

inline std::string_view kind_name(Scope scope) {
  return PerScope<std::string_view>{{"cluster", "region", "site"}}[scope];
}

}  // namespace sc::lab
