#pragma once

// The check: is this frame allowed, given the last one and these measurements?
//
// It guarantees that, in each scope, one time within the rate limits passes through every pin ever
// committed on a sound oscillator. A policy only suggests pins, and can't get a wrong one past it.

#include <optional>
#include <vector>

#include "base/result.h"
#include "steering/limits.h"

namespace sc {

// All that is known of an era so far.
struct History {
  Frame frame;
  // Set when later frames may have been lost: a horizon that none of them passed.
  std::optional<ClusterTime> lost_until;
  // Above all reads of an earlier era, and of any scope that began in a lost frame.
  ClusterTime not_before;
};

// The frame to build on: it accounts for what was lost, and has a timeline for each scope of each
// reporting site.
Frame opened(History history, const std::vector<Report>& reports, const Topology& topology);

struct Choice {
  size_t report = 0;  // an index into the evidence
  Span pin;
  Duration reserve{};
  Duration skew{};
};

struct Plan {
  std::vector<std::vector<Choice>> timelines;  // in the order of the opened frame's
  std::vector<ServerId> anchors;
  Duration hold{};
};

// The frame that a plan makes of an opened one, or why the rule forbids it.
Result<Frame> next_frame(const Frame& last, const Evidence& evidence, const Plan& plan);

}  // namespace sc
