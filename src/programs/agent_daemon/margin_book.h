#pragma once

// Works out how wrong a host's reads may have been, by a jump of its clocks that no sync showed.
//
// Between two syncs, a small jump looks like drift. The longer the silence, the larger the jump
// that it hides. But a read before the jump was right, and the counter has been sound since the
// jump. So the servers' next answer, aged back, holds the time of every later read. The margin is
// how far that reaches beyond those reads.

#include <optional>
#include <vector>

#include "common/time/margin_list.h"
#include "common/time/slot.h"
#include "protocol/agent/list_notes.h"

namespace sc {

class MarginBook {
 public:
  // Margins are rounded up to this, so that a run of ordinary polls is one step of the list.
  static constexpr Duration kUnit = 250us;

  MarginBook() = default;
  // As the last agent left them. It may have published other slots since the last test.
  MarginBook(PerScope<MarginList> lists, const ListNotes& notes);

  // Each is in its scope's time. The cluster's has the largest margin of any scope.
  const PerScope<MarginList>& lists() const { return lists_; }
  // These two are absent if no read of that scope is left to test.
  std::optional<TestedSpan> tested_span(Scope scope) const;
  std::optional<ClusterTime> tested_until(Scope scope) const;

  // A window covers the reads that are left to test in that scope.
  void forget(Scope scope) { reads_[scope] = {}; }
  // The counter was replaced, and this span on the new one holds the old ones.
  void carry(Scope scope, const Estimate& carried);
  // With each report, and the slots that go with it. True if the lists have changed.
  bool note(const PerScope<SlotChain>& chains, const AgentReport& report);

 private:
  struct ReadSlot {
    DelayedSlot slot;
    std::optional<ClusterTime> expiry;
  };
  // What programs have read in one scope since a test last covered it.
  struct Reads {
    std::vector<ReadSlot> slots;  // the first was in force at that test
    LocalTime since;              // that test
    ClusterTime tested_until;     // the lower edge then
    bool complete = true;         // no slot is missing
    bool ended = false;           // the scope had no slot at that test
    // The largest jump that may have come since answers last tested this scope.
    Duration jump{};

    void add(const SlotChain& chain);
    LocalTime first_read(const DelayedSlot& slot) const;
    bool was_readable() const;
    Duration largest_jump(const Estimate& answer) const;
    Duration largest_error(const Estimate& answer) const;
  };
  // What answers show of those reads, up to some instant.
  struct Finding {
    LocalTime until;
    Duration margin{};
    Duration jump{};  // as in Reads, afterwards
  };

  std::optional<Finding> find(Scope scope, const AgentReport& report) const;
  void list(Scope scope, const Finding& finding);

  PerScope<MarginList> lists_;
  PerScope<Reads> reads_;
};

}  // namespace sc
