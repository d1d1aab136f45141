#pragma once

// The first part of the policy: a verdict on each anchor. Any verdict is safe. The
// aim is that a bad clock or link costs no width but its own.

#include <map>

#include "protocol/steering/routes.h"

namespace sc {

// By index into the evidence.
using Verdicts = std::map<size_t, Fitness>;

struct Judgement {
  Verdicts verdicts;
  Group group;             // those that may be pinned. Messages relate each to every other
  bool disturbed = false;  // as in Routes
};

// What the earlier verdicts leave to the next.
struct Precedent {
  Routes routes;
  std::set<ServerId> slow;  // their links strained their last pins, and not their oscillators
  std::map<ServerId, Duration> geography;  // the half-widths that their links last called for
};

// Judges the reports from sites that give time.
Judgement judge(const Frame& last, const Timeline& line, const Evidence& evidence,
                Precedent& precedent);

// Between two anchors of one site, the difference is that of their links to all the rest.
Duration mean_round_trip(const Candidate& one, const Group& group, const Evidence& evidence);

}  // namespace sc
