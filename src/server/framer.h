#pragma once

// From the anchors' reports to the next frame: which history to build on, when an era begins, and
// what to do about measurements that contradict each other.

#include <optional>
#include <vector>

#include "quorum/quorum.h"
#include "server/eras.h"
#include "server/messages.h"
#include "server/saved_horizon.h"
#include "steering/policy.h"

namespace sc {

class Framer {
 public:
  struct Proposal {
    Frame frame;
    Durability durability = Durability::none;
  };

  // `aims` says which sites should have a row.
  std::optional<Proposal> build(const Frame& last, const std::vector<ProbeReply>& replies,
                                Aims aims, const Quorum& quorum, LocalTime now, Mail& out);

  // The oscillator of a report that contradicted all the others, or 0.
  OscillatorId doubted() const { return doubted_; }
  // Whether the last reports were of use, even if their frame has to wait for the disks.
  bool reports_served() const { return idle_rounds_ == 0; }

 private:
  Evidence weigh(const Frame& last, const std::vector<Report>& reports, const Roster& roster,
                 Mail& out);

  Eras eras_;
  SavedHorizon saved_horizon_;
  bool repeated_ = false;  // the last frame, after a gap
  uint32_t idle_rounds_ = 0;
  std::optional<LocalTime> founding_since_;
  std::optional<uint64_t> floors_disproved_in_;  // a roster version
  OscillatorId doubted_ = 0;
};

}  // namespace sc
