#pragma once

// Gathers what `decide` needs from the quorum and the anchors' reports.

#include <optional>
#include <vector>

#include "protocol/quorum/quorum.h"
#include "protocol/recovery/decision.h"
#include "protocol/steering/messages.h"
#include "protocol/steering/rule.h"

namespace sc {

// Lives for one term of steering. `last` is the steerer's newest frame.
class Eras {
 public:
  // Once for each round of reports. `era` is the one that they would continue, and `has_time` says
  // whether they can.
  Step on_round(const Frame& last, const Era& era, const std::vector<ProbeReply>& replies,
                bool has_time, const Quorum& quorum);
  // What the next round would lead to, if it found no time.
  Step outlook(const Frame& last, const Quorum& quorum, LocalTime now) const;
  // The empty history of a new era.
  History begin(const Frame& last, const BeginEra& step, const Quorum& quorum) const;
  // The round gave a frame, though it may have to wait for the disks.
  void on_frame() { *this = {}; }

 private:
  // Adds what the anchors have shown.
  Stall completed(Stall stall, const Frame& last) const;

  uint32_t idle_rounds_ = 0;
  // The latest that the anchors have shown.
  Era era_;
  ClusterTime basis_;
  bool drifted_ = false;
  std::optional<Duration> vouched_at_;  // by the count without a frame
};

}  // namespace sc
