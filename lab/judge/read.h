#pragma once

#include <optional>

#include "scenario/nodes.h"
#include "time/span.h"

namespace sc::lab {

// One call for the time, between two readings of the true clock.
struct Read {
  NodeId host = 0;
  RunTime began{};
  RunTime ended{};
  std::optional<Span> span;  // absent: refused
};

}  // namespace sc::lab
