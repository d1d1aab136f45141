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

}  // namespace

MarginBook::MarginBook(PerScope<MarginList> lists, const PerScope<DelayedSlot>& slots,
                       std::optional<LocalTime> tested)
    : lists_(std::move(lists)),
      tested_(tested),
      oscillator_(slots.cluster().slot.baseline.oscillator) {
  for (const Scope scope : kScopes) {
    add_slot(scope, slots[scope]);
    reads_[scope].complete = false;
  }
}

void MarginBook::add_slot(Scope scope, const DelayedSlot& slot) {
  if (slot.slot.era.id == 0) return;
  Reads& reads = reads_[scope];
  if (!reads.slots.empty() && reads.slots.back().slot.era != slot.slot.era) leave(scope);
  if (!reads.slots.empty() && reads.slots.back().slot.estimate == slot.slot.estimate) return;
  if (reads.slots.size() == kMostSlots) {
    reads.slots.pop_back();
    reads.complete = false;
  }
  reads.slots.push_back(slot);
}

// The old counter's readings date nothing now. But where the witness clock bridged the change, the
// agent has set aside a span that holds the old ones.
void MarginBook::carry_over(const AgentReport& report) {
  tested_.reset();
  for (const Scope scope : kScopes) {
    Reads& reads = reads_[scope];
    const Reads old = std::exchange(reads, {});
    if (old.slots.empty() || !report.untested) continue;
    if (const auto& aside = report.untested->scopes[scope]) {
      const Slot slot({}, old.slots.back().slot.era, Estimate{aside->as_of, aside->span});
      reads = {.slots = {DelayedSlot::of(slot, {})}, .complete = false, .jump = old.jump};
    }
  }
}

// The span at the last test was right, and so is the answer. One time passes through both.
Duration MarginBook::largest_jump(const Reads& reads, const Estimate& answer) const {
  const Slot first = reads.slots.front().undelayed();
  const Rates rates = first.era.rates();
  const LocalTime right_at = std::min(tested_.value_or(kNever), first.estimate.as_of);
  const Span own = Estimate{right_at, first.estimate.at(right_at, rates)}.at(answer.as_of, rates);
  return std::max(own.latest - answer.span.earliest, answer.span.latest - own.earliest);
}

// Aged back, the answer widens at least as fast as a read does when it is aged forward. So each
// slot's first read is its worst.
Duration MarginBook::largest_error(const Reads& reads, const Estimate& answer) const {
  Duration error{};
  for (const DelayedSlot& slot : reads.slots) {
    const Rates rates = slot.slot.era.rates();
    const LocalTime first = first_read(slot);
    const Span read = best_read(slot, first).padded(kReadMargin);
    const Span time = delayed(answer.at(first, rates), rates);
    error = std::max({error, read.earliest - time.earliest, time.latest - read.latest});
  }
  return error;
}

// One clock gives all spans. So a scope whose own answers have not tested it is off by no more than
// the jump that the others allow.
std::optional<Duration> MarginBook::margin_until(LocalTime tested, const AgentReport& report) {
  const auto answer_in = [&](Scope scope) {
    const auto& test = report.tests[scope];
    return test && test->at >= tested && !reads_[scope].slots.empty() ? &test->answer : nullptr;
  };
  std::optional<Duration> jump;
  for (const Scope scope : kScopes) {
    if (const Estimate* answer = answer_in(scope))
      jump = std::min(jump.value_or(Duration::max()), largest_jump(reads_[scope], *answer));
  }
  if (!jump) return std::nullopt;
  Duration margin{};
  for (const Scope scope : kScopes) {
    Reads& reads = reads_[scope];
    const Estimate* answer = answer_in(scope);
    reads.jump = std::max(reads.jump, *jump);
    if (answer != nullptr && reads.complete) {
      margin = std::max(margin, largest_error(reads, *answer));
    } else if (!reads.complete || was_readable(reads)) {
      margin = std::max(margin, reads.jump);
    }
    if (answer != nullptr || !was_readable(reads)) reads.jump = {};
    reads.complete = true;
  }
  return margin;
}

bool MarginBook::was_readable(const Reads& reads) const {
  return std::ranges::any_of(reads.slots, [this](const DelayedSlot& slot) {
    return best_read(slot, first_read(slot)).half_width() <= slot.slot.era.refuse;
  });
}

LocalTime MarginBook::first_read(const DelayedSlot& slot) const {
  return std::max(start_of(slot), tested_.value_or(LocalTime::min()));
}

// A stamp takes the margin of any step that it touches.
void MarginBook::list(Scope scope, LocalTime tested, Duration margin) {
  std::vector<DelayedSlot>& slots = reads_[scope].slots;
  if (slots.empty()) return;
  const Slot& first = slots.front().slot;
  const Rates rates = first.era.rates();
  const LocalTime began = tested_.value_or(start_of(slots.front()));
  Span time = first.estimate.at(std::min(began, tested), rates).padded(kReadMargin);
  time.latest = std::max(time.earliest, slots.back().slot.estimate.at(tested, rates).latest);
  for (const DelayedSlot& slot : slots) {
    if (start_of(slot) <= tested)
      time.latest = std::max(time.latest, best_read(slot, tested).earliest);
  }
  time.earliest -= margin;  // as far as a jump back may have put a stamp
  lists_[scope].raise(time, margin);
  while (slots.size() > 1 && start_of(slots[1]) <= tested) slots.erase(slots.begin());
}

bool MarginBook::note(const PerScope<SlotChain>& chains, OscillatorId oscillator,
                      const AgentReport& report) {
  // A doubtful window covers the reads since the last test.
  if (std::exchange(jumps_, report.counts.jumps) != report.counts.jumps) {
    reads_ = {};
    tested_.reset();
  }
  if (std::exchange(oscillator_, oscillator) != oscillator) carry_over(report);
  for (const Scope scope : kScopes) add_slot(scope, chains[scope].slot());
  if (report.untested || !report.tested || report.tested == tested_) return false;
  const auto margin = margin_until(*report.tested, report);
  if (!margin) return false;
  for (const Scope scope : kScopes) {
    list(scope, *report.tested, std::max(kUnit, (*margin + kUnit - 1ns) / kUnit * kUnit));
    if (chains[scope].slot().slot.era.id == 0) reads_[scope] = {};
  }
  tested_ = report.tested;
  return true;
}

}  // namespace sc
