#pragma once

// The check: is this frame allowed, given the last one and these measurements?
// All of steering's safety is here. A policy only suggests pins, and can't get a wrong one past it.

#include <optional>
#include <vector>

#include "base/result.h"
#include "steering/evidence.h"

namespace sc {

// All the pins of an era so far.
struct History {
  Frame frame;
  // Set, in place of any rows, when frames may have been lost: a horizon that none of them passed.
  std::optional<ClusterTime> lost_until;
  // For an era's first frame: above all that a read of an earlier era can give.
  ClusterTime not_before;
};

struct Plan {
  struct Choice {
    size_t report = 0;  // an index into the evidence
    Span pin;
    Duration reserve{};
  };
  std::vector<Choice> choices;
  std::vector<SiteId> retire;  // sites that lose their row
  Duration hold{};
};

// What history allows a pin at a report's instant. Nothing, if the report can't be related to it.
std::optional<Limit> allowed(const History& history, const Evidence& evidence,
                             const Report& report);

// How far the lower edge of a pin at `low` may lie above the upper edge of one at `high` in the
// same frame. Nothing, if no chain of messages relates the two.
std::optional<Duration> room(const Evidence& evidence, const Instant& low, const Instant& high);

// The frame that a plan makes, or why the rule forbids it.
Result<Frame> next_frame(const History& history, const Evidence& evidence, const Plan& plan);

}  // namespace sc
