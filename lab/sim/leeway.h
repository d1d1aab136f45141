#pragma once

// Says which reads the rule of judge/reach.h binds, and what its exceptions allow them, by whom the
// faults hit and what `status` says. It knows nothing of how the product works.
// docs/guarantees.md#when-spans-are-narrow lists the exceptions.

#include <deque>
#include <map>
#include <set>

#include "common/base/vectors.h"
#include "judge/health.h"
#include "judge/reach.h"
#include "scenario/director.h"

namespace sc::lab {

// The grounds on which a read is bound. Each binds all that the last one does, as strictly or more.
enum class Ground : uint8_t {
  untouched,  // by a quorum of the scope's voters that no fault has hit at all
  in_reach,   // by one that faults have only taken routes from
};
inline constexpr std::array kGrounds{Ground::untouched, Ground::in_reach};

// How long a site or region that has lost its time may refuse reads, once its voters reach each
// other and the cluster.
inline constexpr Duration kResumesIn = 15s;

class Leeway {
 public:
  // `scenario` must outlive it. `offset` is D at the start, and `trip` the longest round trip.
  Leeway(const Scenario& scenario, Duration offset, Duration trip);
  Leeway(const Leeway&) = delete;
  Leeway& operator=(const Leeway&) = delete;

  void on_situation(const Situation& situation);
  void on_strike(size_t number, const Strike& strike);
  void on_settings(const Settings& settings);  // of the newest frame
  void on_roster(const Roster& roster);        // that any server gives its hosts
  void on_new_era();                           // which owes the old one no width
  // That era's time is so far ahead of this scope's that the scope must step forward.
  void on_left_behind(SiteIndex at, Scope scope) { own_[at][scope].behind = true; }
  // At 0, and then every few milliseconds. `waiting`: `status` names a command, or counts down.
  void advance(RunTime now, bool waiting);

  // By how much the host's half-width may pass the limit. Nothing if its reads are not bound.
  std::optional<Duration> of(NodeId host, Scope scope, Ground ground = Ground::untouched) const;
  // What an outage has left the site so far, whether or not its hosts are bound.
  Duration excess(SiteIndex site, Scope scope, Ground ground) const {
    return view(ground).sites[site].excess[scope];
  }
  // The sites in that scope of the host's of which it reaches two steered servers.
  std::vector<SiteIndex> sources(NodeId host, Scope scope, Ground ground) const;
  // The sites in that scope of `home` that have two steered servers.
  std::vector<SiteIndex> steered(SiteIndex home, Scope scope, Ground ground) const;
  const Reach& reach(Ground ground) const { return view(ground).reach; }
  uint64_t version() const { return version_; }  // of the last three
  // How many of its servers a host must hear.
  int needed(SiteIndex site) const { return has(unmasked_, scenario_->sites[site].name) ? 1 : 2; }
  bool quiet() const { return strikes_.empty() && !waits(); }
  // Whether a fault of the last 3 s slowed the packets of one of its servers.
  bool lags(SiteIndex site) const;
  // The sites of two in which a server has lied, in this era.
  const std::set<SiteIndex>& disputed_pairs() const { return disputed_pairs_; }
  // Whether the latest faults are over, were only restarts, and yet have left an excess.
  bool restarts_left_excess() const {
    return quiet() && trouble_.state_lost && trouble_.only_restarts && !trouble_.vouched;
  }
  // Since when no fault has been in force, or has stood in the way of a frame; or kEndOfTime.
  RunTime faultless_since() const { return faultless_since_; }
  RunTime frames_due_since() const {
    return due() && !partly_broken() ? std::max(changed_, waited_at_) : kEndOfTime;
  }

 private:
  struct SiteState {
    PerScope<Duration> excess;     // what exception 2 allows now
    PerScope<Duration> inherited;  // and allowed as the trouble began
    Duration way_back{};           // of the time from afar, if it has too few hosts of its own
    // When it was last served in each scope in this trouble, and its excess then.
    PerScope<std::optional<std::pair<RunTime, Duration>>> served;
  };
  struct View {
    std::vector<SiteState> sites;
    std::vector<bool> hit;  // for each node, by the strikes that count on this ground
    Reach reach{{}, {}, {}};
  };
  struct OwnScope {
    bool forgot = false;    // in this trouble, it went unsteered while servers stopped or changed
    Duration usual{};       // its half-width there, by the network
    bool outdated = false;  // the cluster has begun an era, of which it may have yet to hear
    bool behind = false;    // it lags that era by over a lease
    bool newborn = false;   // it has heard, and so starts as narrow as at its founding
    bool lost = false;      // it may have no span to go on from, and so may refuse reads
    RunTime renewed_at{};   // by a roster or an era. Its wait begins no sooner
    std::optional<RunTime> returned;   // since when it has had all that it needs to resume
    Duration resumes_in = kResumesIn;  // from then
  };
  struct Census {
    int members = 0;
    int sound = 0, sound_hosts = 0;  // that no fault has hit for 3 s
  };

  const View& view(Ground ground) const { return views_.at(static_cast<size_t>(ground)); }
  View& view(Ground ground) { return views_.at(static_cast<size_t>(ground)); }
  const std::vector<NodeSituation>& nodes() const { return situations_.back().first.nodes; }
  bool waits() const { return now_ < waited_at_ + kGrace; }
  bool waits(SiteIndex site, Scope scope) const {
    if (scope == Scope::cluster) return waits();
    // One that has lost its own state may need the cluster's seats.
    const OwnScope& own = own_[site][scope];
    return own.lost || (own.forgot && waits());
  }
  bool gives_time(SiteIndex site) const { return census_[site].members >= needed(site); }
  bool serves(SiteIndex site, Scope scope, Ground ground) const {
    return !waits(site, scope) && reach(ground).steered(site, scope);
  }
  bool due() const;
  bool partly_broken() const;
  double fade() const;                       // the least rate at which an excess must fall
  bool exchanged(NodeId a, NodeId b) const;  // for the last 3 s, over links that no fault has hit
  void forget_the_past();
  void note_hits();
  void survey();
  void follow_votes(std::vector<Reach::Server>& members, const std::vector<Reach::Site>& sites);
  void mark(Strike& strike);
  void note_outage();
  void note_steps_beside_cuts();
  Duration covered_steps(Scope scope, Ground ground) const;
  bool quorum_ran_on(SiteIndex at, Scope scope) const;
  bool ran_on(SiteIndex at, Scope scope) const;
  bool keeps_spans(SiteIndex at, Scope scope) const;
  bool hears_the_cluster(SiteIndex at, Scope scope) const;
  void lose(SiteIndex at, Scope scope);
  void restart_resumes(const Strike& strike, RunTime now);
  void follow_resume(SiteIndex at, Scope scope);
  bool may_have_forgotten(SiteIndex at, Scope scope) const;
  Duration with_base_pins(SiteIndex at, Scope scope, Duration by_spans) const;
  Duration by_spans(SiteIndex at, Scope scope, Ground ground) const;
  void allow(SiteIndex at, Ground ground, Duration elapsed);

  const Scenario* scenario_;
  Duration offset_;
  Duration trip_;
  std::vector<PerScope<OwnScope>> own_;      // by site
  std::map<NodeId, PerScope<bool>> unsure_;  // as in Reach::Server
  std::vector<Reach::Layout> layouts_;       // since the last quiet moment
  std::array<View, kGrounds.size()> views_;
  std::vector<Census> census_;  // by site
  std::vector<std::string> unmasked_;
  std::vector<Region> regions_;
  Roster newest_;
  std::set<std::string> past_regions_;  // the names that earlier rosters had
  // Those of the last 3 s, each with its end once that is known.
  std::deque<std::pair<Situation, std::optional<RunTime>>> situations_;
  std::map<size_t, Strike> strikes_;           // in force, or ended in the last 3 s
  std::vector<std::array<SiteIndex, 2>> cut_;  // the links that those hit
  bool stale_ = true;                          // any of the above has changed since the survey
  std::set<SiteIndex> disputed_pairs_;
  uint64_t version_ = 0;
  RunTime now_{}, faultless_since_{};
  RunTime changed_{};  // when a fault last began or ended
  RunTime waited_at_ = -kEndOfTime;
  // No fault so far can have lengthened a scope's tether.
  bool tethers_short_ = true;
  bool had_gap_ = false;  // in this era, the cluster may have lost frames
  Duration rising_{};     // for how long D may have risen in this era
  struct {                // the latest faults, from one quiet moment to the next
    RunTime since{};
    bool state_lost = false;            // a server lost its clock or disk, or the roster changed
    std::map<size_t, Duration> steps;   // that nobody could test, by strike
    std::map<size_t, Duration> unseen;  // steps and freezes beside a cut, which may hide them
    double apart = 0;                   // ppm by which survivors of a lost majority part
    bool old_disks = false;             // some may have missed saves
    bool only_restarts = true;          // of processes, on machines that kept running
    bool vouched = false;               // a `--down-for` reaches back to the first of those
    bool roster_changed = false;
    bool hosts_lost = false;  // their clocks, so that their vote may fail or come late
    std::set<NodeId> stopped;
  } trouble_;
};

}  // namespace sc::lab
