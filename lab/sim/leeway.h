#pragma once

// Once no fault has been in force for 3 s, every read succeeds and is within the limit.
// This says which reads that rule binds, by whom the faults hit and what `status` says. It knows
// nothing of how the product works. docs/internals/simulator.md gives the three exceptions.

#include <map>

#include "common/base/vectors.h"
#include "judge/health.h"
#include "scenario/director.h"

namespace sc::lab {

class Leeway {
 public:
  // `scenario` must outlive it. `offset` is D at the start, and `trip` the longest round trip.
  Leeway(const Scenario& scenario, Duration offset, Duration trip)
      : scenario_(&scenario), offset_(offset), trip_(trip), sites_(scenario.sites.size()) {}

  void on_situation(const Situation& situation) { nodes_ = situation.nodes; }
  void on_strike(size_t number, const Strike& strike);
  void on_unmasked(const std::vector<std::string>& sites) { unmasked_ = sites; }
  void on_new_era();  // which owes the old one no width
  // At 0, and then every few milliseconds. `waiting`: `status` names a command, or counts down.
  void advance(RunTime now, bool waiting);

  // By how much the host's half-width may pass the limit. Nothing if its reads are not bound.
  std::optional<Duration> of(NodeId host, Scope scope) const;
  // Whether `site` has two steered servers, and a sound link to the hosts of `home`.
  bool serves(SiteIndex site, SiteIndex home) const {
    return sites_[site].serves && linked(home, site);
  }
  // How many of its servers a host must hear.
  int needed(SiteIndex site) const { return has(unmasked_, scenario_->sites[site].name) ? 1 : 2; }
  bool quiet() const { return strikes_.empty() && now_ >= waited_at_ + kGrace; }
  // Since when no fault has been in force, or has stood in the way of a frame; or kEndOfTime.
  RunTime faultless_since() const { return faultless_since_; }
  RunTime frames_due_since() const { return due() ? std::max(changed_, waited_at_) : kEndOfTime; }

 private:
  struct SiteState {
    PerScope<Duration> excess;     // what exception 2 allows now
    PerScope<Duration> inherited;  // and allowed as the trouble began
    Duration way_back{};           // of the time from afar, if it has too few hosts of its own
    int members = 0, sound = 0, sound_hosts = 0;  // sound: no fault has hit them for 3 s
    bool gives_time = false;                      // its members are enough to be believed
    bool serves = false;                          // and enough of them are steered
  };

  void mark(Strike& strike);
  void note_outage(int members);
  void allow(SiteState& site, Duration elapsed);
  bool due() const { return std::ranges::any_of(sites_, &SiteState::serves); }
  bool linked(SiteIndex a, SiteIndex b) const { return !has(cut_, {a, b}) && !has(cut_, {b, a}); }
  int sound_in_reach(SiteIndex home) const;

  const Scenario* scenario_;
  Duration offset_;
  Duration trip_;
  std::vector<SiteState> sites_;
  std::vector<NodeSituation> nodes_;
  std::vector<std::string> unmasked_;
  std::map<size_t, Strike> strikes_;           // in force, or ended in the last 3 s
  std::vector<bool> hit_;                      // by those, for each node
  std::vector<std::array<SiteIndex, 2>> cut_;  // and the links
  RunTime now_{}, faultless_since_{};
  RunTime changed_{};  // when a fault last began or ended
  RunTime waited_at_ = -kEndOfTime;
  Duration rising_{};  // for how long D may have risen in this era
  struct {             // the latest faults, from one quiet moment to the next
    RunTime since{};
    bool state_lost = false;           // a server lost its clock or disk, or the roster changed
    std::map<size_t, Duration> steps;  // that nobody could test, by strike
    double apart = 0;                  // ppm by which survivors of a lost majority part
  } trouble_;
};

}  // namespace sc::lab
