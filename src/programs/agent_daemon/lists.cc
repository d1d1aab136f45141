#include "programs/agent_daemon/lists.h"

#include <algorithm>
#include <utility>

namespace sc {

void add_lost_spans(const ListNotes& notes, const Published& left,
                    std::optional<Untested>& untested) {
  const auto not_aside = [&](Scope scope) {
    return notes.spans[scope] && !(untested && untested->scopes[scope]);
  };
  const auto lost = [&](Scope scope) { return not_aside(scope) && !left.times[scope].estimate; };
  if (notes.oscillator != left.oscillator || std::ranges::none_of(kScopes, lost)) return;
  // All of them, so that an answer in any scope can be the test.
  for (const Scope scope : kScopes) {
    if (!not_aside(scope)) continue;
    const TestedSpan& span = notes.spans[scope].value();
    Untested& all = untested ? *untested : untested.emplace();
    all.eras[scope] = span.era;
    all.scopes[scope] = {span.estimate.as_of, span.estimate.span};
    all.expiries[scope] = span.expiry;
    all.since[scope] = notes.lists[scope].tested.value_or(span.estimate.span.earliest);
  }
}

Lists::Lists(const ListNotes& notes, const PerScope<DoubtList>& doubts,
             const PerScope<DoubtfulWindow>& latest, PerScope<MarginList> margins)
    : latest_(latest), margins_(std::move(margins), notes), oscillator_(notes.oscillator) {
  for (const Scope scope : kScopes) {
    ListState state = notes.lists[scope];
    if (!state.fits(doubts[scope])) {
      state = {};
      margins_.forget(scope);
    }
    books_[scope] = {doubts[scope].windows, latest[scope], std::move(state)};
  }
}

ListNotes Lists::notes(ClusterId cluster) const {
  ListNotes notes{.cluster = cluster, .oscillator = oscillator_};
  for (const Scope scope : kScopes) {
    notes.lists[scope] = books_[scope].state();
    notes.spans[scope] = margins_.tested_span(scope);
  }
  return notes;
}

void Lists::note_reads(const PerScope<SlotChain>& chains, LocalTime now) {
  for (const Scope scope : kScopes)
    books_[scope].note_reads(chains[scope].slot().slot, now, chains[scope].lease());
}

void Lists::note_wrong_reads(Scope scope, const SlotChain& chain, LocalTime now) {
  books_[scope].note_reads(chain.slot().slot, now, chain.lease());
  books_[scope].doubt_reads();
}

void Lists::begin_gap(Scope scope) {
  books_[scope].begin_gap();
  margins_.forget(scope);
}

// A machine that was resumed from an image finds no more than a jump back.
void Lists::note_jump(const AgentReport& report) {
  const bool back = std::ranges::any_of(kScopes, [&](Scope scope) {
    return std::min(report.doubt_in(scope).jump, report.doubt_in(scope).opposite) < 0ns;
  });
  for (const Scope scope : kScopes) {
    begin_gap(scope);
    books_[scope].doubt_reads();
    if (back) books_[scope].allow_for_lost_memory();
  }
}

// If the witness clock bridged the change, the agent has set aside spans that hold the old ones.
void Lists::note_new_counter(const std::optional<Untested>& carried) {
  for (const Scope scope : kScopes) {
    if (const auto edges = carried ? carried->scopes[scope] : std::nullopt) {
      margins_.carry(scope, {edges->as_of, edges->span});
    } else if (!carried || margins_.tested_span(scope)) {
      begin_gap(scope);
    }
    if (!carried) books_[scope].allow_for_lost_memory();
  }
}

bool Lists::note(const Published& published, const PerScope<SlotChain>& chains,
                 const AgentReport& report) {
  const AgentCounts before = std::exchange(counts_, report.counts);
  if (before.jumps != counts_.jumps) note_jump(report);
  if (std::exchange(oscillator_, published.oscillator) != oscillator_ ||
      before.oscillator_changes != counts_.oscillator_changes)
    note_new_counter(report.untested);
  const bool knows_scopes = published.times.cluster().id != 0;  // since a server has answered
  const auto id_in = [&](Scope scope) {
    return scope == Scope::cluster ? kClusterScope : published.times[scope].id;
  };
  const auto resumed_in = [&](Scope scope) {
    return published.times[scope].unbroken_since.value_or(ClusterTime{});
  };
  for (const Scope scope : kScopes) {
    DoubtBook& book = books_[scope];
    if (knows_scopes && id_in(scope) != book.state().id) book.leave_scope();
    // A new era's first answers may be too wide for a span, and must test nothing either.
    const Slot& slot = chains[scope].slot().slot;
    const uint64_t era = published.era_of(scope).id;
    const bool left_era =
        slot.era.id == 0 && era != 0 && !book.begins_anew() && era != book.state().era;
    if (left_era || !book.can_be_tested_by(slot, id_in(scope), resumed_in(scope))) begin_gap(scope);
  }
  const bool changed = margins_.note(chains, report);
  for (const Scope scope : kScopes) {
    DoubtBook& book = books_[scope];
    latest_[scope] = book.latest(report.doubt_in(scope), counts_.jumps, published.era_of(scope));
    book.note(latest_[scope], chains[scope].slot().slot, id_in(scope), resumed_in(scope),
              margins_.tested_until(scope));
  }
  return changed;
}

}  // namespace sc
