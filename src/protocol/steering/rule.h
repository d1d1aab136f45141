#pragma once

// The check: is this frame allowed, given the last one and these measurements?
//
// It guarantees that one time within the rate limits passes through every pin that the scope has
// committed on a sound oscillator. A policy only suggests pins, and can't get a wrong one past it.

#include <optional>
#include <vector>

#include "common/base/result.h"
#include "protocol/steering/limits.h"

namespace sc {

// So many fit the register's payload, beside the permits.
inline constexpr size_t kMostRows = 250;

// All that is known of an era so far.
struct History {
  Frame frame;
  // Set when later frames may have been lost: a horizon that none of them passed.
  std::optional<ClusterTime> lost_until;
  // Above all reads of an earlier era.
  ClusterTime not_before;
  // The horizon of the newest frame that anyone shows from before the end of the gap.
  ClusterTime shown;
  // An operator's word on the frame's own gap: the holds of all old pins had ended by this time.
  std::optional<ClusterTime> steered_until;
};

// The frame to build on. It accounts for what was lost, and has one timeline. A steerer of release
// 0.6.0 also pinned narrower scopes, whose timelines count as lost from here on.
Frame opened(History history);

struct Choice {
  size_t report = 0;  // an index into the evidence
  Span pin;
  Duration reserve{};
  Duration skew{};
  // The half-width that its links call for at present; 0 if it is slow. It passes the reserve while
  // a site that links others is away.
  Duration needed{};
};

struct Plan {
  std::vector<Choice> pins;
  std::vector<ServerId> anchors;
  Duration hold{};
};

// The frame that a plan makes of an opened one, or why the rule forbids it.
Result<Frame> next_frame(const Frame& last, const Evidence& evidence, const Plan& plan);

}  // namespace sc
