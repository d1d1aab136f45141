#pragma once

// From one round of the anchors' reports to the next frame, and how durably to propose it.

#include <map>
#include <optional>
#include <vector>

#include "protocol/quorum/quorum.h"
#include "protocol/recovery/eras.h"
#include "protocol/recovery/saved_horizon.h"
#include "protocol/steering/messages.h"
#include "protocol/steering/policy.h"

namespace sc {

class Framer {
 public:
  struct Proposal {
    Frame frame;
    Durability durability = Durability::none;
  };

  std::optional<Proposal> build(const Frame& last, const std::vector<ProbeReply>& replies,
                                const std::vector<ServerId>& anchors, const Quorum& quorum,
                                LocalTime now, Mail& out);
  // That anchor's oscillator, if the last round proved it wrong and so left it out; or 0.
  OscillatorId refuted(ServerId anchor) const {
    const auto found = refuted_.find(anchor);
    return found == refuted_.end() ? 0 : found->second;
  }

 private:
  std::optional<Frame> continued(History history, const std::vector<ProbeReply>& replies,
                                 const std::vector<ServerId>& anchors, Mail& out);
  bool awaits_sites(const Frame& first, const Quorum& quorum, LocalTime now);

  Policy policy_;
  Eras eras_;
  SavedHorizon saved_horizon_;
  std::shared_ptr<const Roster> roster_;
  Topology topology_;
  std::map<ServerId, OscillatorId> refuted_;
  bool repeated_ = false;  // the last frame, after a gap
  std::optional<LocalTime> founding_since_;
};

}  // namespace sc
