#pragma once

// When a server can be stopped without being the second one down.

#include <string>

#include "tools/admin/view.h"

namespace sc::cli {

struct Spare {
  enum class Verdict : uint8_t {
    yes,       // it is no member, or it isn't ready and the others can do without it
    in_turn,   // all are ready, so no two may act on that at once
    needed,    // it is ready or an election needs its seat, and `lacking` isn't ready
    of_no_use  // it isn't ready itself, nor is `lacking`
  };
  Verdict verdict = Verdict::yes;
  std::string lacking;
  bool seated = false;

  // Whether the verdict counts on other servers that may have been given the same one.
  bool takes_turns() const {
    return verdict == Verdict::in_turn || (verdict == Verdict::of_no_use && seated);
  }
};

Spare judge_stopping(const ClusterView& view, const std::string& name);

// Whether the server gives time in a site that has too few members to give any without it. No wait
// mends that.
bool site_needs(const ClusterView& view, const std::string& name);

// Each member has one second in every few, by the cluster's time. The gaps leave it time to stop.
bool has_turn(const Roster& roster, const std::string& name, ClusterTime now);

// After a look that showed the time `now`. Slow looks at a steady pace could miss every turn.
Duration pause_for_turn(const Roster& roster, const std::string& name, ClusterTime now,
                        Duration look_takes);

}  // namespace sc::cli
