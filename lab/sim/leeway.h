#pragma once

// Once no fault has been in force for 3 s, every read succeeds and is within the limit.
//
// This says which reads that rule binds. It knows whom the faults hit and what `status` says, and
// nothing of how the product works. docs/internals/simulator.md gives the three exceptions.

#include <map>
#include <optional>
#include <vector>

#include "base/contains.h"
#include "judge/health.h"
#include "scenario/director.h"

namespace sc::lab {

class Leeway {
 public:
  // `scenario` must outlive it. `scope_offset` is D, which pads a cluster's span into a scope's.
  Leeway(const Scenario& scenario, const std::vector<Node>& nodes, Duration scope_offset);

  void on_situation(const Situation& situation) { situation_ = situation; }
  void on_strike(size_t number, const Strike& strike);
  void on_unmasked(const std::vector<std::string>& sites) { unmasked_ = sites; }
  void on_new_era();  // which owes the old one no width
  // At 0, and then every few milliseconds. `waiting`: `status` names a command, or the wait for an
  // era.
  void advance(RunTime now, bool waiting);

  // By how much the host's half-width may pass the limit. Nothing if its reads are not bound.
  std::optional<Duration> of(NodeId host, Scope scope) const;
  bool quiet() const { return strikes_.empty() && now_ >= waited_at_ + kGrace; }
  // Since when no fault has been in force, or has stood in the way of a frame; or kEndOfTime.
  RunTime faultless_since() const { return faultless_since_; }
  RunTime frames_due_since() const;

 private:
  struct SiteState {
    int members = 0;
    int sound = 0;        // members that no fault has hit for 3 s
    bool serves = false;  // they are enough to be believed, and have a route to a sound majority
    RunTime out_until = -kEndOfTime;  // the last moment at which it should have served, and didn't
    PerScope<Duration> inherited{};   // the width that outages had left at `troubled_since_`
  };

  void mark(Strike& strike);
  void note_outage(int members);
  int needed(SiteIndex site) const { return has(unmasked_, scenario_->sites[site].name) ? 1 : 2; }
  bool linked(SiteIndex a, SiteIndex b) const { return !bad_links_[a * sites_.size() + b]; }
  int sound_in_reach(SiteIndex home) const;
  Duration faded(Duration width, RunTime since) const;
  Duration left_by_outages(const SiteState& site, Scope scope) const;

  const Scenario* scenario_;
  Duration first_offset_;                      // D as an era begins
  Duration offset_;                            // and as lost frames may have raised it
  std::map<size_t, Duration> untested_steps_;  // of wall clocks, by the latest strikes
  Situation situation_;
  std::vector<std::string> unmasked_;
  std::map<size_t, Strike> strikes_;  // in force, or ended in the last 3 s
  std::vector<bool> hit_;             // by those, for each node
  std::vector<bool> bad_links_;
  std::vector<SiteState> sites_;
  RunTime now_{};
  RunTime troubled_since_{};  // the last quiet moment before the latest faults
  bool state_lost_ = false;   // in those, a server lost its clock or disk, or the members changed
  RunTime changed_at_{};      // a fault began or ended
  RunTime faultless_since_{};
  RunTime waited_at_ = -kEndOfTime;
  std::optional<RunTime> regions_changed_at_;
};

}  // namespace sc::lab
