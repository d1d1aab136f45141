#include "programs/agent_daemon/doubt_book.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/time/delay.h"

namespace sc {

ClusterTime highest_read(const Slot& slot, Duration age) {
  const auto [earliest, latest] = slot.estimate.span;
  return std::min(latest, earliest + 2 * slot.era.refuse) + slot.per_tick.most(age) + kReadMargin;
}

// The last sync came before `first`, and a span widens at the full rate from 2 * kDelay after that.
Reboot reboot_before(const Span& first, const Era& era) {
  const int64_t length_ms = (first.latest + 3 * kDelay - first.earliest) / 1ms;
  return {first.earliest, static_cast<uint32_t>(std::min<int64_t>(length_ms, UINT32_MAX)),
          static_cast<uint16_t>(2 * era.oscillator_ppm + era.slew_ppm)};
}

DoubtBook::DoubtBook(std::vector<Span> windows, const DoubtfulWindow& latest, ListState state)
    : list_{.windows = std::move(windows)}, inherited_(latest), state_(std::move(state)) {
  list_.add_if_ended(latest);
}

DoubtList DoubtBook::list() const {
  return {state_.gap ? std::nullopt : state_.complete_since, list_.windows};
}

DoubtfulWindow DoubtBook::latest(const Doubt& doubt, uint64_t jumps, const Era& era) const {
  if (!doubt.any()) return inherited_;
  Span span = delayed(doubt.stamps(), era.rates());
  // The agent knows the size of a jump only roughly.
  span.latest = std::max(span.latest, state_.highest_wrong);
  // The last agent's window may reach into the future, by a jump forward.
  if (inherited_.to < ClusterTime{kLargestDuration})
    span.latest = std::max(span.latest, inherited_.to);
  return {inherited_.count + jumps, span.earliest,
          std::min(span.latest, ClusterTime{kLargestDuration})};
}

std::optional<Span> DoubtBook::windows_after(ClusterTime time) const {
  const auto first = std::ranges::lower_bound(list_.windows, time, {}, &Span::latest);
  if (first == list_.windows.end()) return gap();
  const Span all{first->earliest, list_.windows.back().latest};
  return hull(all, gap().value_or(all));
}

// After a jump forward, those reads lie beyond the next span.
std::optional<Span> DoubtBook::gap() const {
  if (!state_.gap || !state_.tested) return std::nullopt;
  return Span{*state_.tested, std::max(*state_.tested, state_.highest_read)};
}

void DoubtBook::note_reads(const Slot& slot, LocalTime now, const std::optional<HeldLease>& lease) {
  if (slot.era.id == 0 || begins_anew()) return;
  const Duration age = std::clamp(now - slot.estimate.as_of, 0ns, slot.era.readable_for());
  state_.highest_read = std::max(state_.highest_read, highest_read(slot, age));
  if (!lease) return;
  state_.highest_leased = state_.highest_read;
  state_.expiry = lease->expiry;
}

// An answer tests no read of another scope or era, nor a leased one from before a resume.
bool DoubtBook::can_be_tested_by(const Slot& slot, ScopeId id, ClusterTime unbroken_since) const {
  if (begins_anew() || slot.era.id == 0) return true;
  const bool resumed = unbroken_since > state_.unbroken_since &&
                       state_.tested < state_.highest_leased &&
                       !is_live(slot.estimate.span, state_.expiry);
  return id == state_.id && slot.era.id == state_.era && !resumed;
}

// If there is no room, the closest two merge. A list forgets what is too far apart for that.
void DoubtBook::add_reboot(const Reboot& reboot) {
  std::vector<Reboot>& all = state_.reboots;
  all.insert(std::ranges::upper_bound(all, reboot.from, {}, &Reboot::from), reboot);
  if (all.size() <= ListState::kMostReboots) return;
  const auto merged = [&](size_t n) {
    return std::max(all[n].to(), all[n + 1].to()) - all[n].from;
  };
  size_t first = std::ranges::min(std::views::iota(size_t{0}, all.size() - 1), {}, merged);
  if (const int64_t length_ms = merged(first) / 1ms; length_ms <= UINT32_MAX) {
    all[first + 1] = {all[first].from, static_cast<uint32_t>(length_ms),
                      std::min(all[first].drift_ppm, all[first + 1].drift_ppm)};
  } else {
    first = 0;
    state_.complete_since = all[1].from;
  }
  all.erase(all.begin() + static_cast<ptrdiff_t>(first));
}

void DoubtBook::note(const DoubtfulWindow& latest, const Slot& slot, ScopeId id,
                     ClusterTime unbroken_since, std::optional<ClusterTime> tested) {
  list_.add_if_ended(latest);
  if (slot.era.id != 0) {
    const Span span = slot.estimate.span.padded(kReadMargin);
    if (const auto untested = gap()) list_.add(hull(*untested, span));
    state_.gap = false;
    if (!state_.complete_since) state_.complete_since = span.earliest;
    if (std::exchange(state_.forgot, false)) add_reboot(reboot_before(span, slot.era));
    state_.id = id;
    state_.era = slot.era.id;
    state_.unbroken_since = std::max(state_.unbroken_since, unbroken_since);
  }
  state_.has_windows = !list_.windows.empty();
  if (state_.complete_since && !state_.gap) state_.tested = tested.value_or(state_.highest_read);
}

}  // namespace sc
