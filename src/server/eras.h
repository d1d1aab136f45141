#pragma once

// Which history the next frame continues, and when a new era may begin instead.

#include <optional>
#include <vector>

#include "quorum/quorum.h"
#include "server/messages.h"
#include "steering/rule.h"

namespace sc {

// How long the pins of a frame hold.
Duration hold_for(const Era& era, const Settings& settings);
// How long after the last hold a read can still succeed.
Duration readable_for(const Era& era);

// Lives for one term of steering. Times are on the quorum's timeline.
class Eras {
 public:
  explicit Eras(LocalTime now) : last_proposal_(now) {}

  // Once for each round of reports. Its era is 0 if no server knows of one.
  History history(const Frame& last, const std::vector<ProbeReply>& replies, const Quorum& quorum);
  // For a round in which `old` allowed no pin: the empty history of a new era, if one may begin.
  std::optional<History> begin(const History& old, const std::vector<ProbeReply>& replies,
                               const Quorum& quorum, LocalTime now);
  // The round gave a frame, though it may have to wait for the disks.
  void on_frame(LocalTime now);

  std::optional<Wait> wait(const Frame& last, const Settings& settings, LocalTime now) const;

 private:
  LocalTime last_proposal_;  // or the start of the term
  uint32_t idle_rounds_ = 0;
  bool founding_ = false;
};

}  // namespace sc
