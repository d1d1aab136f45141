#pragma once

// The doubtful windows of one scope, as the page tells them: the latest, and the list of all.

#include <optional>

#include "common/time/doubt_list.h"
#include "protocol/agent/report.h"

namespace sc {

// Syncs have tested the reads of a scope before this, by its slot and the agent's report.
std::optional<ClusterTime> tested_until(const Slot& slot, Scope scope, const AgentReport& report);

// No read by that slot passes this, up to that age.
ClusterTime highest_read(const Slot& slot, Duration age);

class DoubtBook {
 public:
  DoubtBook() = default;
  // As the last agent left it. Syncs have tested the reads before `tested_until`.
  DoubtBook(DoubtList list, const DoubtfulWindow& latest, std::optional<ClusterTime> tested_until);

  const DoubtList& list() const { return list_; }
  const DoubtfulWindow& inherited() const { return inherited_; }
  // `doubt` is the agent's latest in this scope, and `jumps` its count.
  DoubtfulWindow latest(const Doubt& doubt, uint64_t jumps, const Era& era) const;
  // Of the cluster's book: that of a scope which the cluster's steerer has pinned so far.
  DoubtBook in_scope(Scope scope) const;

  // It knows nothing of any earlier reads.
  bool begins_anew() const { return !list_.complete_since && !tested_until_; }
  // Covers all windows that end after that time. The cluster's book can give it for any `scope`.
  std::optional<Span> windows_after(ClusterTime time, Scope scope = Scope::cluster) const;

  void add(const Span& window) { list_.add(window); }
  // Before a slot is replaced, at `now`.
  void note_reads(const Slot& slot, LocalTime now, const std::optional<HeldLease>& lease = {});
  // The new slot may be from after a resume. No sync can then test the leased reads from before.
  void allow_for_resume(const Slot& slot);
  // After that, with the new slot's era. No sync can test the reads of another.
  void enter(const Era& era);
  // A break of the clocks has taken the span, or the host has left the scope.
  void begin_gap();
  // Before each slot. `span` is that slot's, and `tested` its `tested_until`.
  void note(const DoubtfulWindow& latest, const std::optional<Span>& span,
            std::optional<ClusterTime> tested);

 private:
  // The list as it stood at such a break.
  struct Gap {
    ClusterTime complete_since;
    ClusterTime from;
  };

  DoubtList list_;
  DoubtfulWindow inherited_;
  std::optional<ClusterTime> tested_until_;
  ClusterTime highest_read_;  // that programs may have had, right or wrong
  uint64_t era_ = 0;          // of the last reads
  ClusterTime leased_until_;  // the same, when they last read a leased span
  ClusterTime expiry_;        // of that
  std::optional<Gap> gap_;    // until there is a span again
};

}  // namespace sc
