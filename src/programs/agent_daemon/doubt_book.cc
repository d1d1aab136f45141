#include "programs/agent_daemon/doubt_book.h"

#include <algorithm>
#include <utility>

#include "common/time/delay.h"

namespace sc {

std::optional<ClusterTime> tested_until(const Slot& slot, Scope scope, const AgentReport& report) {
  if (report.untested && report.untested->scopes[scope])
    return report.untested->since[scope] - kReadMargin;
  if (slot.era.id == 0) return std::nullopt;
  const LocalTime tested = std::min(report.tested.value_or(kNever), slot.estimate.as_of);
  return slot.estimate.span.earliest - slot.per_tick.most(slot.estimate.as_of - tested) -
         kReadMargin;
}

ClusterTime highest_read(const Slot& slot, Duration age) {
  const auto [earliest, latest] = slot.estimate.span;
  return std::min(latest, earliest + 2 * slot.era.refuse) + slot.per_tick.most(age) + kReadMargin;
}

DoubtBook::DoubtBook(DoubtList list, const DoubtfulWindow& latest,
                     std::optional<ClusterTime> tested_until)
    : list_(std::move(list)), inherited_(latest), tested_until_(tested_until) {
  list_.add_if_ended(latest);
}

DoubtfulWindow DoubtBook::latest(const Doubt& doubt, uint64_t jumps, const Era& era) const {
  if (!doubt.any()) return inherited_;
  Span span = delayed(doubt.stamps(), era.rates());
  // The last agent's window may reach into the future, by a jump forward.
  if (inherited_.to < ClusterTime{kLargestDuration})
    span.latest = std::max(span.latest, inherited_.to);
  return {inherited_.count + jumps, span.earliest,
          std::min(span.latest, ClusterTime{kLargestDuration})};
}

DoubtBook DoubtBook::in_scope(Scope scope) const {
  const auto around = [scope](ClusterTime time) { return sc::in_scope({1, time, time}, scope); };
  DoubtBook book(list_.in_scope(scope), sc::in_scope(inherited_, scope), std::nullopt);
  if (tested_until_) book.tested_until_ = around(*tested_until_).from;
  if (gap_) book.gap_ = Gap{around(gap_->complete_since).to, around(gap_->from).from};
  return book;
}

std::optional<Span> DoubtBook::windows_after(ClusterTime time, Scope scope) const {
  const auto first = std::ranges::lower_bound(list_.windows, time, {}, &Span::latest);
  if (first == list_.windows.end()) return std::nullopt;
  const DoubtfulWindow all = sc::in_scope({1, first->earliest, list_.windows.back().latest}, scope);
  return Span{all.from, all.to};
}

void DoubtBook::note_reads(const Slot& slot, LocalTime now, const std::optional<HeldLease>& lease) {
  if (slot.era.id == 0) return;
  const Duration age = std::clamp(now - slot.estimate.as_of, 0ns, slot.era.readable_for());
  highest_read_ = std::max(highest_read_, highest_read(slot, age));
  era_ = slot.era.id;
  if (!lease) return;
  leased_until_ = highest_read_;
  expiry_ = lease->expiry;
}

void DoubtBook::allow_for_resume(const Slot& slot) {
  if (tested_until_ < leased_until_ && !is_live(slot.estimate.span, expiry_)) begin_gap();
}

void DoubtBook::enter(const Era& era) {
  if (era_ != 0 && era.id != 0 && era.id != era_) begin_gap();
}

// No sync can test the reads that were made by a span which is lost, and memory that was restored
// lacks the windows since its image. So the list is not complete until a window covers that time.
void DoubtBook::begin_gap() {
  const auto since = std::exchange(list_.complete_since, std::nullopt);
  if (!since || !tested_until_) return;
  gap_ = Gap{*since, *tested_until_};
  // After a jump forward, those reads lie beyond the next span.
  if (highest_read_ > *tested_until_) list_.add({*tested_until_, highest_read_});
}

void DoubtBook::note(const DoubtfulWindow& latest, const std::optional<Span>& span,
                     std::optional<ClusterTime> tested) {
  list_.add_if_ended(latest);
  if (!span) return;
  if (const auto gap = std::exchange(gap_, std::nullopt)) {
    list_.add({std::min(gap->from, span->earliest), span->latest});
    list_.complete_since = gap->complete_since;
  }
  if (!list_.complete_since) list_.complete_since = span->earliest;
  if (tested) tested_until_ = tested;
}

}  // namespace sc
