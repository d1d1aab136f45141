#pragma once

#include <optional>
#include <string_view>

#include "common/time/span.h"
#include "scenario/nodes.h"

namespace sc::lab {

// What the page has beside a leased span.
struct LeaseOnPage {
  ClusterTime expiry;
  Duration base_half_width{};  // of a read that fell back at the same instant
};

// One call for the time, between two readings of the true clock.
struct Read {
  NodeId host = 0;
  RunTime began{};
  RunTime ended{};
  std::optional<Span> span;  // absent: refused
  Scope scope = Scope::cluster;
  ScopeId region = 0;  // of an answer in a region's scope: which region's time it is
  // The simulator sees the page. The library tells a real process nothing of leases.
  bool page_seen = false;
  std::optional<LeaseOnPage> lease;
};

inline std::string_view kind_name(Scope scope) {
  return PerScope<std::string_view>{{"cluster", "region", "site"}}[scope];
}

}  // namespace sc::lab
