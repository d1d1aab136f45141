#include "sim/doubt_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "tools/admin/view.h"

namespace sc::lab {
namespace {

bool spans_touch(const Span& a, const Span& b) { return !intersect(a, b).crossed(); }

double gap_in_ms(const Span& a, const Span& b) {
  const Span both = intersect(a, b);
  return std::chrono::duration<double, std::milli>(both.earliest - both.latest).count();
}

std::vector<Span> all_windows(const Lists& lists, Scope scope) {
  std::vector<Span> windows = lists.book(scope).list().windows;
  if (const DoubtfulWindow& latest = lists.latest(scope); latest.count > 0)
    windows.push_back({latest.from, latest.to});
  return windows;
}

}  // namespace

void SoundReads::add(RealTime now, const Timescale& timescale, const Span& read,
                     const Lineage& lineage) {
  last_[{timescale.era.id, timescale.scope, timescale.id}] = {now, read, lineage.unbroken_since};
}

std::optional<Span> SoundReads::at(RealTime now, const Timescale& timescale,
                                   const Lineage& lineage) const {
  const auto found = last_.find({timescale.era.id, timescale.scope, timescale.id});
  if (found == last_.end()) return std::nullopt;
  const auto& [at, read, unbroken_since] = found->second;
  const Duration age = now - at;
  if (age > 1s || unbroken_since != lineage.unbroken_since) return std::nullopt;
  const RateRange rate = timescale.era.rates().cluster_per_real;
  return Span{read.earliest + rate.least(age), read.latest + rate.most(age)};
}

std::optional<Untested> DoubtAudit::on_start(Agent& agent, const Published& left,
                                             std::optional<Untested> untested, bool reboot) {
  const ListNotes notes = reboot ? ListNotes{} : lists_.notes(0);
  PerScope<DoubtList> doubts;
  PerScope<DoubtfulWindow> latest;
  for (const Scope scope : kScopes) {
    doubts[scope] = lists_.book(scope).list();
    latest[scope] = lists_.latest(scope);
    if (latest[scope].count > 0 && latest[scope].to == ClusterTime{kLargestDuration})
      agent.resume_doubt(scope, last_report_.doubt_in(scope));
  }
  lists_ = {notes, doubts, latest, lists_.margins()};
  if (reboot) first_read_ = {};
  add_lost_spans(notes, left, untested);
  return untested;
}

void DoubtAudit::on_publish(const Published& published, const PerScope<SlotChain>& slots,
                            const AgentReport& report) {
  lists_.note(published, slots, report);
  changed_ = true;
}

void DoubtAudit::on_read(Scope scope, const Span& read, const std::optional<Span>& time) {
  if (!first_read_[scope] && !lists_.book(scope).begins_anew()) first_read_[scope] = read.earliest;
  if (time && !spans_touch(read, *time)) misread_.push_back({scope, read, *time});
}

// The list says nothing of the time before it is complete.
bool DoubtAudit::touches_a_window(const Span& read) const {
  const auto complete_since = lists_.book(Scope::cluster).list().complete_since;
  return !complete_since || read.earliest < *complete_since ||
         std::ranges::any_of(
             all_windows(lists_, Scope::cluster),
             [&](const Span& window) { return spans_touch(read, window); });
}

// As `spanclock order` widens it. Nothing if it is unlisted.
std::optional<Span> DoubtAudit::as_judged(Scope scope, const Span& read) const {
  const ListState& state = lists_.book(scope).state();
  if (!state.complete_since || read.earliest < *state.complete_since || read.latest > state.tested)
    return std::nullopt;
  Span judged = read;
  for (const Span& window : all_windows(lists_, scope)) {
    if (spans_touch(read, window)) judged = hull(judged, window);
  }
  const MarginList& margins = lists_.margins()[scope];
  Duration margin{};
  for (ClusterTime from = margins.since; const auto& step : margins.steps) {
    if (spans_touch(read, {std::exchange(from, step.until), step.until}))
      margin = std::max(margin, step.margin);
  }
  return judged.padded(margin);
}

std::optional<std::string> DoubtAudit::conclude(const std::vector<WindowCheck::WrongRead>& more) {
  if (!std::exchange(changed_, false) && more.empty()) return std::nullopt;
  wrong_.insert(wrong_.end(), more.begin(), more.end());
  const auto missed = std::ranges::partition(
      wrong_, [this](const auto& read) { return touches_a_window(read.span); });
  if (!missed.empty()) {
    const std::chrono::duration<double, std::milli> error = missed.front().error;
    wrong_.erase(missed.begin(), missed.end());
    return fmt::format("a wrong read touches no window: it was off by {:.3f} ms", error.count());
  }
  for (const auto& [scope, read, time] : misread_) {
    const auto judged = as_judged(scope, read);
    if (!judged || spans_touch(*judged, time)) continue;
    auto said = fmt::format("a list proves a false order: by {:.3f} ms in the {} scope",
                            gap_in_ms(*judged, time), name_of(scope));
    misread_.clear();
    return said;
  }
  for (const Scope scope : kScopes) {
    if (!first_read_[scope] || lists_.book(scope).state().complete_since <= first_read_[scope])
      continue;
    first_read_[scope].reset();
    return fmt::format("a list lacks a host's first read: in the {} scope", name_of(scope));
  }
  return std::nullopt;
}

}  // namespace sc::lab
