#pragma once

// Evidence that earlier reads went past the date, as they may have if the disks are old copies.
//
// An objection only holds an era back, until the date has passed the time that it gives. So false
// evidence costs a wait, and never moves the stamps. An operator ends all objections by naming a
// time.

#include "protocol/recovery/stall.h"

namespace sc {

// An upper edge that wall clocks have carried lies at most this far above the time.
inline Duration carried_excess(const Era& era) { return 3 * era.refuse; }

// A new era, as the servers would begin it by their own disks and wall clocks.
struct Proposal {
  Era era;  // of the old spans
  Duration hold{};
  ClusterTime date;
  Duration lead{};         // of the stamps over the wall clocks, as the disks record it
  ClusterTime steered;     // no frame has passed this, if the disks are the last ones written
  Word word = Word::none;  // what it relies on, in place of the wait for old spans
  // Until a right date has passed the last read. Negative afterwards.
  Duration reads_end_in{};

  // The latest time that owes nothing to the hosts' files.
  ClusterTime known() const { return std::max(date, steered); }
  // Whether the date had passed this frame so long ago. A horizon lies ahead of the time by its
  // holds and its width, and the date behind it by the excess.
  bool date_was_past(ClusterTime horizon, Duration ago) const {
    return date - ago + 2 * (hold + carried_excess(era)) >= horizon;
  }
};

struct Objection {
  std::string why;
  std::optional<ClusterTime> until;  // the least start of an era. Absent: no wait ends it
  // Where an era may begin if the servers' wall clocks give no date at all: what enough hosts agree
  // on to outvote a wrong one. The first runs on like a clock, and the second stands still.
  ClusterTime agreed_date;
  ClusterTime agreed_bound;
};

std::optional<Objection> hosts_stored_later_frames(const Stall& stall, const Proposal& proposal);
std::optional<Objection> other_clocks_are_ahead(const Stall& stall, const Proposal& proposal);
std::optional<Objection> hosts_remember_a_lead(const Stall& stall, const Proposal& proposal);
std::optional<Objection> servers_disagree_on_the_lead(const Stall& stall, const Proposal& proposal);
std::optional<Objection> far_clock_may_be_right(const Stall& stall);
std::optional<Objection> disks_predate_dated_eras(const Stall& stall, uint32_t feature_level);

std::vector<Objection> objections_to(const Proposal& proposal, const Stall& stall,
                                     uint32_t feature_level);

}  // namespace sc
