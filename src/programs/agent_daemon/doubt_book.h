#pragma once

// The doubtful windows of one scope, as the page tells them: the latest, and the list of all.

#include <optional>

#include "common/time/doubt_list.h"
#include "protocol/agent/report.h"

namespace sc {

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

  // A break of the clocks has taken the span.
  void begin_gap();
  // Before each slot. `span` is that slot's, and `tested` says that syncs have tested all reads.
  void note(const DoubtfulWindow& latest, const std::optional<Span>& span, bool tested);

 private:
  // The list as it stood at such a break.
  struct Gap {
    ClusterTime complete_since;
    ClusterTime from;
  };

  DoubtList list_;
  DoubtfulWindow inherited_;
  std::optional<ClusterTime> tested_until_;
  std::optional<Gap> gap_;  // until there is a span again
};

}  // namespace sc
