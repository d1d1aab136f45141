#pragma once

// A host's lists of doubtful windows and margins, one for each scope.
//
// Every read is at first untested. It stops being so in one of two ways: an answer tests it, and it
// gets a margin, or no answer can, and it gets a window. ListNotes has the reads that wait for
// either, so a new agent goes on where the last one stopped.

#include "programs/agent_daemon/doubt_book.h"
#include "programs/agent_daemon/margin_book.h"
#include "protocol/agent/keeper.h"

namespace sc {

// Adds the spans that the notes have left to test, if the page lacks one of them. The new agent
// would otherwise notice no jump in that scope.
void add_lost_spans(const ListNotes& notes, const Published& left,
                    std::optional<Untested>& untested);

class Lists {
 public:
  Lists() = default;
  // As the last agent left them.
  Lists(const ListNotes& notes, const PerScope<DoubtList>& doubts,
        const PerScope<DoubtfulWindow>& latest, PerScope<MarginList> margins);

  const DoubtBook& book(Scope scope) const { return books_[scope]; }
  const DoubtfulWindow& latest(Scope scope) const { return latest_[scope]; }
  const PerScope<MarginList>& margins() const { return margins_.lists(); }
  ListNotes notes(ClusterId cluster) const;

  void add_window(Scope scope, const Span& window) { books_[scope].add(window); }
  // Before these slots are replaced. Programs may have read them until `now`.
  void note_reads(const PerScope<SlotChain>& chains, LocalTime now);
  // The same for one that the agent has found to be wrong, once programs can no longer read it.
  void note_wrong_reads(Scope scope, const SlotChain& chain, LocalTime now);
  // With each report, and the slots that go with it. True if the margins have changed.
  bool note(const Published& published, const PerScope<SlotChain>& chains,
            const AgentReport& report);

 private:
  void begin_gap(Scope scope);
  void note_jump(const AgentReport& report);
  void note_new_counter(const std::optional<Untested>& carried);

  PerScope<DoubtBook> books_;
  PerScope<DoubtfulWindow> latest_;
  MarginBook margins_;
  OscillatorId oscillator_ = 0;  // of the reads in `margins_`
  AgentCounts counts_;           // at the last report
};

}  // namespace sc
