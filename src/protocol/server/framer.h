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

  // An anchor's oscillator that the last round left out, as in Probe.
  struct Contradiction {
    OscillatorId refuted = 0;
    OscillatorId disputed = 0;
  };

  // `steered_until`: as `history_of` takes it.
  std::optional<Proposal> build(const Frame& last, const std::vector<ProbeReply>& replies,
                                const std::vector<ServerId>& anchors,
                                std::optional<ClusterTime> steered_until, const Quorum& quorum,
                                LocalTime now, Mail& out);
  const Eras& eras() const { return eras_; }
  Contradiction contradiction(ServerId anchor) const {
    const auto found = contradictions_.find(anchor);
    return found == contradictions_.end() ? Contradiction{} : found->second;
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
  std::map<ServerId, Contradiction> contradictions_;
  std::optional<LocalTime> founding_since_;
};

}  // namespace sc
