#include "programs/agent_daemon/margin_book.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

constexpr size_t kMostSlots = 64;

LocalTime start_of(const DelayedSlot& slot) { return slot.slot.estimate.as_of; }

// No read has better edges, whether or not the estimate's have been handed over by then.
Span best_read(const DelayedSlot& slot, LocalTime at) {
  return intersect(slot.at(at), slot.offered_at(at));
}

// No read from then on has a lower edge.
ClusterTime lowest_read(const DelayedSlot& slot, LocalTime since) {
  const Estimate& own = slot.slot.estimate;
  return own.at(std::min(since, own.as_of), slot.slot.era.rates()).earliest - kReadMargin;
}

}  // namespace

MarginBook::MarginBook(PerScope<MarginList> lists, const ListNotes& notes)
    : lists_(std::move(lists)) {
  for (const Scope scope : kScopes) {
    const auto& span = notes.spans[scope];
    if (!span) continue;
    const DelayedSlot slot = DelayedSlot::of({{}, span->era, span->estimate}, {});
    reads_[scope] = {
        .slots = {{slot, span->expiry}},
        .since = span->at,
        .tested_until = notes.lists[scope].tested.value_or(lowest_read(slot, span->at)),
        .complete = false,
        .jump = span->jump};
  }
}

std::optional<TestedSpan> MarginBook::tested_span(Scope scope) const {
  const Reads& reads = reads_[scope];
  if (reads.slots.empty()) return std::nullopt;
  const auto& [slot, expiry] = reads.slots.front();
  return TestedSpan{slot.slot.era, slot.undelayed().estimate, expiry, reads.since, reads.jump};
}

std::optional<ClusterTime> MarginBook::tested_until(Scope scope) const {
  return reads_[scope].slots.empty() ? std::nullopt : std::optional{reads_[scope].tested_until};
}

void MarginBook::Reads::add(const SlotChain& chain) {
  const DelayedSlot& slot = chain.slot();
  if (slot.slot.era.id == 0) return;
  ended = false;
  if (slots.empty()) {
    since = start_of(slot);
    tested_until = lowest_read(slot, since);
  } else if (slots.back().slot.slot.estimate == slot.slot.estimate) {
    return;
  } else if (slots.size() == kMostSlots) {
    slots.pop_back();
    complete = false;
  }
  slots.push_back({slot, expiry_of(chain.lease())});
}

// The old counter's readings date nothing now.
void MarginBook::carry(Scope scope, const Estimate& carried) {
  Reads& reads = reads_[scope];
  if (reads.slots.empty()) return;
  const auto [old, expiry] = reads.slots.back();
  reads.slots = {{DelayedSlot::of({{}, old.slot.era, carried}, {}), expiry}};
  reads.since = carried.as_of;
  reads.complete = false;
}

LocalTime MarginBook::Reads::first_read(const DelayedSlot& slot) const {
  return std::max(start_of(slot), since);
}

bool MarginBook::Reads::was_readable() const {
  return !complete || std::ranges::any_of(slots, [this](const ReadSlot& read) {
    return can_be_read(best_read(read.slot, first_read(read.slot)), read.slot.slot.era,
                       read.expiry);
  });
}

// The span at the last test was right, and so is the answer. One time passes through both.
Duration MarginBook::Reads::largest_jump(const Estimate& answer) const {
  const Slot first = slots.front().slot.undelayed();
  const Rates rates = first.era.rates();
  const LocalTime right_at = std::min(since, first.estimate.as_of);
  const Span own = Estimate{right_at, first.estimate.at(right_at, rates)}.at(answer.as_of, rates);
  return std::max(own.latest - answer.span.earliest, answer.span.latest - own.earliest);
}

// Aged back, the answer widens at least as fast as a read does when it is aged forward. So each
// slot's first read is its worst.
Duration MarginBook::Reads::largest_error(const Estimate& answer) const {
  Duration error{};
  for (const auto& [slot, expiry] : slots) {
    const Rates rates = slot.slot.era.rates();
    const LocalTime first = first_read(slot);
    const Span read = best_read(slot, first).padded(kReadMargin);
    const Span time = delayed(answer.at(first, rates), rates);
    error = std::max({error, read.earliest - time.earliest, time.latest - read.latest});
  }
  return error;
}

// One clock gives all spans. So a scope whose own answers have not tested it is off by no more than
// the jump that the others allow. But a span shows no jump from before it was last right.
std::optional<MarginBook::Finding> MarginBook::find(Scope scope, const AgentReport& report) const {
  const Reads& reads = reads_[scope];
  if (reads.slots.empty() || report.tested <= reads.since) return std::nullopt;
  const auto jump_until = [&](LocalTime until) {
    std::optional<Duration> least;
    for (const Scope other : kScopes) {
      const Reads& witness = reads_[other];
      const auto& test = report.tests[other];
      if (test && test->at >= until && !witness.slots.empty() && witness.since <= reads.since)
        least = std::min(least.value_or(Duration::max()), witness.largest_jump(test->answer));
    }
    return least;
  };
  const auto& own = report.tests[scope];
  LocalTime until = report.tested.value();
  if (!jump_until(until) && own && own->at > reads.since) until = own->at;
  const auto jump = jump_until(until);
  if (!jump) return std::nullopt;
  const Duration most = std::max(reads.jump, *jump);
  if (own && own->at >= until)
    return Finding{until, reads.complete ? reads.largest_error(own->answer) : most};
  return reads.was_readable() ? Finding{until, most, most} : Finding{until};
}

// A stamp takes the margin of any step that it touches.
void MarginBook::list(Scope scope, const Finding& finding) {
  Reads& reads = reads_[scope];
  std::vector<ReadSlot>& slots = reads.slots;
  const LocalTime until = finding.until;
  const Duration margin = std::max(kUnit, (finding.margin + kUnit - 1ns) / kUnit * kUnit);
  const Slot& first = slots.front().slot.slot;
  const Rates rates = first.era.rates();
  Span time = first.estimate.at(reads.since, rates).padded(kReadMargin);
  if (!reads.complete) time.earliest = std::min(time.earliest, reads.tested_until);
  time.latest = std::max(time.earliest, slots.back().slot.slot.estimate.at(until, rates).latest);
  for (const auto& [slot, expiry] : slots) {
    if (start_of(slot) <= until)
      time.latest = std::max(time.latest, best_read(slot, until).earliest);
  }
  time.earliest -= margin;  // as far as a jump back may have put a stamp
  lists_[scope].raise(time, margin);
  while (slots.size() > 1 && start_of(slots[1].slot) <= until) slots.erase(slots.begin());
  reads.since = until;
  reads.tested_until = lowest_read(slots.front().slot, until);
  reads.complete = true;
  reads.jump = finding.jump;
}

bool MarginBook::note(const PerScope<SlotChain>& chains, const AgentReport& report) {
  for (const Scope scope : kScopes) reads_[scope].add(chains[scope]);
  if (report.untested) return false;
  PerScope<std::optional<Finding>> findings;
  for (const Scope scope : kScopes) findings[scope] = find(scope, report);
  for (const auto& finding : findings.all) {
    if (auto& all = findings.cluster(); all && finding)
      all->margin = std::max(all->margin, finding->margin);
  }
  bool changed = false;
  for (const Scope scope : kScopes) {
    const auto& finding = findings[scope];
    if (!finding) continue;
    list(scope, *finding);
    changed = true;
    // The first test after a slot has gone may be dated before its last read.
    if (chains[scope].slot().slot.era.id == 0 && std::exchange(reads_[scope].ended, true))
      forget(scope);
  }
  return changed;
}

}  // namespace sc
