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
#include "protocol/agent/report.h"

namespace sc {

class MarginBook {
 public:
  // Margins are rounded up to this, so that a run of ordinary polls is one step of the list.
  static constexpr Duration kUnit = 250us;

  MarginBook() = default;
  // As the last agent left them. It may have published other slots since the last test.
  MarginBook(PerScope<MarginList> lists, const PerScope<DelayedSlot>& slots,
             std::optional<LocalTime> tested);

  // Each is in its scope's time, and has the largest margin of any scope.
  const PerScope<MarginList>& lists() const { return lists_; }

  // The host has left that scope, so no answer can test its reads.
  void leave(Scope scope) { reads_[scope] = {.complete = false}; }
  // With each report, and the slots that go with it. True if the lists have changed.
  bool note(const PerScope<SlotChain>& chains, OscillatorId oscillator, const AgentReport& report);

 private:
  // What programs have read in one scope since the last test.
  struct Reads {
    std::vector<DelayedSlot> slots;  // the first was in force at that test
    bool complete = true;            // no slot is missing
    // The largest jump that may have come since answers last tested this scope.
    Duration jump{};
  };

  void add_slot(Scope scope, const DelayedSlot& slot);
  void carry_over(const AgentReport& report);
  Duration largest_jump(const Reads& reads, const Estimate& answer) const;
  Duration largest_error(const Reads& reads, const Estimate& answer) const;
  std::optional<Duration> margin_until(LocalTime tested, const AgentReport& report);
  bool was_readable(const Reads& reads) const;
  LocalTime first_read(const DelayedSlot& slot) const;  // since the last test
  void list(Scope scope, LocalTime tested, Duration margin);

  PerScope<MarginList> lists_;
  PerScope<Reads> reads_;
  std::optional<LocalTime> tested_;
  OscillatorId oscillator_ = 0;  // of `reads_` and `tested_`
  uint64_t jumps_ = 0;           // that the agent had found at the last report
};

}  // namespace sc
