#pragma once

// The doubtful windows of one scope, as the page tells them: the latest, and the list of all.

#include <optional>

#include "common/time/doubt_list.h"
#include "protocol/agent/list_notes.h"

namespace sc {

// No read by that slot passes this, up to that age.
ClusterTime highest_read(const Slot& slot, Duration age);

// For a host that may have lost its memory just before its span `first`.
Reboot reboot_before(const Span& first, const Era& era);

class DoubtBook {
 public:
  DoubtBook() = default;
  // As the last agent left it.
  DoubtBook(std::vector<Span> windows, const DoubtfulWindow& latest, ListState state);

  DoubtList list() const;
  const ListState& state() const { return state_; }
  const DoubtfulWindow& inherited() const { return inherited_; }
  // `doubt` is the agent's latest in this scope, and `jumps` its count.
  DoubtfulWindow latest(const Doubt& doubt, uint64_t jumps, const Era& era) const;

  // It knows nothing of any earlier reads.
  bool begins_anew() const { return !state_.tested; }
  // Covers all windows that end after that time.
  std::optional<Span> windows_after(ClusterTime time) const;

  void add(const Span& window) { list_.add(window); }
  // Before a slot is replaced. Programs may have read it until `now`.
  void note_reads(const Slot& slot, LocalTime now, const std::optional<HeldLease>& lease = {});
  // Whether a sync can still test the reads so far, now that the host has this slot.
  bool can_be_tested_by(const Slot& slot, ScopeId id, ClusterTime unbroken_since) const;
  // None can, so they get a window that ends at the next span.
  void begin_gap() { state_.gap = !begins_anew(); }
  // Other scopes' answers may still test them, but no later span of this kind, whatever its id.
  void leave_scope() { state_.id = 0; }
  // They may be wrong, so the latest window ends no sooner than the highest.
  void doubt_reads() { state_.highest_wrong = state_.highest_read; }
  // The host may have made reads that it no longer knows of.
  void allow_for_lost_memory() { state_.forgot = true; }
  // With each slot. Syncs have tested the reads before `tested`, or all if that is absent.
  void note(const DoubtfulWindow& latest, const Slot& slot, ScopeId id, ClusterTime unbroken_since,
            std::optional<ClusterTime> tested);

 private:
  std::optional<Span> gap() const;  // as far as the host knows of its reads
  void add_reboot(const Reboot& reboot);

  DoubtList list_;  // only its windows
  DoubtfulWindow inherited_;
  ListState state_;
};

}  // namespace sc
