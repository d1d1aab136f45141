#pragma once

// What the faults force on any cluster that keeps the design's rules of safety: when no frame can
// commit, and how much wider than usual a host may then be. It is worked out from the faults, not
// from what the servers do, so that their own slowness excuses nothing. journal/leeway.md has
// the rules.

#include <optional>
#include <string_view>
#include <vector>

#include "scenario/director.h"

namespace sc::lab {

class Leeway : public Audience {
 public:
  // An obstacle that the simulated operator answers with `recover --trust-hosts`.
  static constexpr std::string_view kAwaitsWord = "only the operator can vouch for the hosts";

  // `scenario` must outlive it.
  Leeway(const Scenario& scenario, const std::vector<Node>& nodes,
         const std::vector<NodeId>& seeds);

  void on_situation(RunTime now, const Situation& situation) override;
  void on_strike(size_t number, const Strike& strike) override;
  // Every few milliseconds. `changing`: a change of members has yet to be acknowledged.
  void advance(RunTime now, RunTime last_frame, bool changing);

  // Why no frame is due; empty if one is.
  std::string_view obstacle() const { return obstacle_; }
  // For how long a frame has been due, with no fault that can unseat a steerer or an anchor.
  Duration due_for() const;
  // Whether even a host that no fault has hit gets some.
  bool general() const { return residue_ > 0ns || now_ <= widening_until_; }
  // Whether no fault is in force, or ended within the grace.
  bool calm() const;
  // The half-width that a host may have beyond the usual.
  Duration of(NodeId host, Scope scope = Scope::cluster) const;
  // When its width in its site's and its region's scopes was last due to be the usual one.
  RunTime informed_at_home(NodeId host) const;

 private:
  struct Standing {
    bool in_doubt = false;  // it may or may not be a member
    bool present = true;    // it runs, with routes to and from the largest group of servers
    bool seed = false;
    bool restarted = false;  // since it was last informed
    bool seated = true;
    bool has_time = true;
    bool may_have_time = true;  // it is not due to have it back yet, but could be early
    bool related = true;        // it has measured each oscillator that was last pinned in its site
    bool blank = false;         // it lost the time, and hasn't been informed since
    bool lied = false;          // ever
    bool beat_floors = false;   // ever: it lost time unawares, so a round trip seemed too quick
    RunTime lost_time_at = -kEndOfTime;
    RunTime joined_at = -kEndOfTime;
    RunTime left_at = kEndOfTime;       // when it last ceased to be present
    RunTime sound_since = -kEndOfTime;  // present, with its memory and clocks undisturbed
    RunTime informed_at{};              // when its width was last due to be the usual one
    Duration jumped{};                  // since then
    struct {
      RunTime at{};
      Duration by{};
    } wall_step;            // the last, with any just before it
    Duration untested{};    // forward steps that no sync need have tested yet
    int failing_disks = 0;  // faults in force
    Duration slow_save{};
    RunTime slow_until{};

    bool tells() const { return has_time && present; }
    bool saves() const { return failing_disks == 0; }
  };

  struct SiteStanding {
    // It has always had an anchor with the time, so no other site's loss reaches its hosts.
    bool self_reliant = true;
    std::optional<Duration> residue_before;  // the present loss of its time
    // What its narrower scopes owe, beyond the cluster's, for having lost their own time.
    Duration scope_residue{};
    Duration scope_residue_before{};
    RunTime informed_at{};                // the latest of its members'
    RunTime silent_at = -kEndOfTime;      // no member could tell the time
    RunTime memberless_at = -kEndOfTime;  // it may have had no member, and so no scope of its own
    // Two of its servers disagree, with no third to say which is the liar.
    RunTime undecided_since = kEndOfTime;
    RunTime alone_since = kEndOfTime;  // it has several members, and one at most can tell the time
  };
  // One site's nodes at one moment.
  struct Census {
    int64_t hosts = 0;        // that can tell the time
    int64_t scope_hosts = 0;  // that can in the site's narrower scopes too
    int64_t members = 0;
    int64_t kept = 0;         // members that can tell the time
    int64_t sound = 0;        // servers that can, and never lied
    bool hosts_lost = false;  // one of them lost its time
    bool lost = false;        // a server lost its time
    bool lies = false;
    RunTime informed_at = kEndOfTime;  // the earliest of those that can tell the time
    Duration jumped{};
    bool stepped = false;         // a server's wall clock went forward of late
    Duration hosts_step{};        // the largest that a host may not have tested
    int64_t unstepped_hosts = 0;  // that can tell the time

    void add_server(const Standing& server, bool member, RunTime now);
    void add_host(const Standing& host, const SiteStanding& site);
  };

  Duration unhindered_for() const { return now_ - std::max(hindered_at_, disturbed_at_); }
  bool servers_lack_time() const;
  void survey();
  bool sites_unmeasured() const;
  bool silences_a_site_again(const Strike& strike) const;
  Duration reshaping(const Strike& strike) const;
  void on_node_struck(const Strike& strike, Standing& node);
  // Whether enough members of each roster that may be in force are present, and pass `test`.
  bool enough(const auto& test, size_t (*needed)(size_t)) const;
  std::string_view find_obstacle();
  std::string_view wait_for_disks(bool recovering);
  void allow_for_wall_steps();
  std::string_view wait_for_word();
  std::string_view wait_for_time();
  Duration save_takes() const;  // on a majority; 0 if they are quick
  Census count(SiteIndex site);
  void follow_liar(const Census& census, SiteStanding& site);
  void follow_lone_server(const Census& census, SiteIndex site);
  void follow_site(SiteIndex index, RunTime last_frame);
  void heal(Duration step);
  // Whether a fault may keep the host from the answers that would test a step of its wall clock.
  bool may_not_sync(const Standing& host) const {
    return now_ <= troubled_until_ || host.informed_at < now_;
  }
  RunTime undecided_since() const;           // of any site
  RunTime undecided_in_reach_since() const;  // of all sites that can tell the time
  Duration usual_width() const { return scenario_->expect.final_half_width.value_or(0ns); }
  Duration doubted_floor(NodeId host) const;
  Duration drift_over(Duration time) const;
  // How long before the outage the nodes that can give the time back had last been informed.
  Duration staleness() const;

  const Scenario* scenario_;
  Situation situation_;
  std::vector<Standing> nodes_;
  std::vector<SiteStanding> sites_;
  size_t servers_ = 0;       // they come first
  bool noisy_ = false;       // some link has heavy loss or jitter
  bool unmeasured_ = false;  // two sites can't bound the offset of their clocks

  RunTime now_{};
  int in_force_ = 0;        // faults
  RunTime calm_from_ = 2s;  // the first spans rest on few exchanges
  std::string_view obstacle_;
  RunTime due_at_{};
  RunTime hindered_at_ = -kEndOfTime;
  RunTime walls_misled_at_ = -kEndOfTime;
  RunTime listening_until_ = -kEndOfTime;
  RunTime started_at_ = -kEndOfTime;  // a server's process, the latest
  RunTime hosts_met_at_{};
  RunTime unelectable_at_ = -kEndOfTime;
  RunTime stopped_at_{};                     // the last frame before the newest obstacle or loss
  RunTime hosts_asked_until_ = -kEndOfTime;  // while no server has the time
  RunTime widening_until_ = -kEndOfTime;
  RunTime disturbed_at_ = -kEndOfTime;
  RunTime troubled_until_ = -kEndOfTime;
  RunTime horizon_ = kEndOfTime;  // frames can go on until then without a save
  RunTime saving_since_ = kEndOfTime;
  RunTime timeless_since_ = kEndOfTime;
  bool disks_troubled_ = false;   // ever; the saved horizon may then run further ahead
  bool frames_lost_ = false;      // in this outage
  bool horizon_unknown_ = false;  // in this outage: no disk that saved it is left
  bool scopes_unknown_ = false;   // ever: frames that no disk has may have begun any scope
  bool rows_lost_ = false;        // ever: all disks went back to the files from `init`
  bool disk_lost_ = false;        // ever
  bool era_due_ = false;
  bool walls_mislead_ = false;
  bool hosts_declared_gone_ = false;
  Duration residue_{};         // width that only the slew can take away
  Duration region_residue_{};  // what a change of regions adds in their scopes
  Duration shared_residue_{};  // the part of it that lost frames put on every site
};

}  // namespace sc::lab
