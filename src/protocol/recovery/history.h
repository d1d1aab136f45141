#pragma once

// Which history the next frame continues, and which frames may be missing from it.

#include <optional>
#include <vector>

#include "protocol/steering/messages.h"
#include "protocol/steering/rule.h"

namespace sc {

// No frame has followed `last`.
History whole_history(const Frame& last, const std::vector<ProbeReply>& replies,
                      std::optional<ClusterTime> steered_until = std::nullopt);
// Any frames may have, up to these replies. Only spans or an operator can say what they allow.
History with_lost_frames(const Frame& last, const std::vector<ProbeReply>& replies,
                         const Roster& roster,
                         std::optional<ClusterTime> steered_until = std::nullopt);

// The cluster's, for one round of reports. Its era is 0 if no server knows of one. `frames_lost`
// is the register's account, and `heard` the newest frame that a host has shown. `steered_until` is
// what `horizon_by_word` made of the same round.
History history_of(const Frame& last, const std::vector<ProbeReply>& replies, const Roster& roster,
                   bool frames_lost, ClusterTime heard,
                   std::optional<ClusterTime> steered_until = std::nullopt);

// A horizon that no frame before the history's gap passed, on an operator's word that nobody else
// has steered for `down_for`. The replies must be later than the word. Nothing if too few of them
// have a span to date it, and an error if someone shows a frame that contradicts it. `inherited` is
// the horizon of one that an earlier process of a server held.
Result<std::optional<ClusterTime>> horizon_by_word(const History& history,
                                                   const std::vector<ProbeReply>& replies,
                                                   const Roster& roster, Duration down_for,
                                                   ClusterTime inherited = {});

// The half-width that the frame's gap may still account for: the drift over that part which no word
// has covered, less what has been slewed away since.
Duration width_left_by_gap(const Frame& frame);

}  // namespace sc
