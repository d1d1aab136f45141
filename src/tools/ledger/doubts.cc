#include "tools/ledger/doubts.h"

#include <algorithm>
#include <cctype>

namespace sc::ledger {
namespace {

Edges padded(Edges range, int64_t by) {
  return {std::max(range.earliest, INT64_MIN + by) - by,
          std::min(range.latest, INT64_MAX - by) + by};
}

// Between that scope's time and that of a record which names none.
int64_t furthest_apart(Scope scope) { return scope == Scope::cluster ? 0 : kWidestSpanNs; }

void replace_spans(Stamp& stamp, Scope scope, Edges span, Trust trust) {
  Stamp widened{.trust = trust, .place = stamp.place};
  widened.origin[scope] = stamp.origin[scope];
  widened.spans[scope] = span;
  stamp = widened;
}

void unlist(Stamp& stamp) {
  replace_spans(stamp, stamp.widest_scope(), {INT64_MIN, INT64_MAX}, Trust::unlisted);
}

}  // namespace

bool Doubts::LessInAnyCase::operator()(std::string_view a, std::string_view b) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  return std::ranges::lexicographical_compare(a, b, {}, lower, lower);
}

void Doubts::add_window(std::string_view host, std::optional<Scope> scope, Edges window) {
  Host& known = hosts_[std::string(host)];
  if (scope) {
    known.widest = std::min(known.widest.value_or(*scope), *scope);
    join(known.own[*scope].windows, window);
    return;
  }
  join(known.shared.windows, window);
  for (const Scope any : kScopes) join(known.own[any].windows, padded(window, furthest_apart(any)));
}

void Doubts::add_clear(std::string_view host, std::optional<Scope> scope, Edges time) {
  Host& known = hosts_[std::string(host)];
  if (scope) known.widest = std::min(known.widest.value_or(*scope), *scope);
  known.has_clear_time = true;
  join((scope ? known.own[*scope] : known.shared).clear, time);
}

void Doubts::List::close() {
  listed = windows;
  for (const auto& [latest, earliest] : clear) join(listed, {earliest, latest});
  std::erase_if(listed, [this](const auto& range) {
    const auto next = clear.lower_bound(range.second);
    return next == clear.end() || next->second > range.first;
  });
}

void Doubts::close() {
  closed_ = true;
  for (auto& [name, host] : hosts_) {
    host.shared.close();
    for (List& list : host.own.all) list.close();
  }
}

void Doubts::join(Ranges& ranges, Edges range) {
  const Edges reach = padded(range, 1);
  for (auto it = ranges.lower_bound(reach.earliest);
       it != ranges.end() && it->second <= reach.latest; it = ranges.erase(it))
    range = {std::min(range.earliest, it->second), std::max(range.latest, it->first)};
  ranges.emplace(range.latest, range.earliest);
}

bool Doubts::covers(const Ranges& ranges, Edges span) {
  const auto range = ranges.lower_bound(span.latest);
  return range != ranges.end() && range->second <= span.earliest;
}

bool Doubts::in_gap(const Ranges& ranges, Edges span) {
  const auto next = ranges.lower_bound(span.earliest);
  return next != ranges.end() && next->second > span.latest;
}

void Doubts::widen(std::string_view host, bool commit_stamp, bool names_timescale,
                   Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) {
    unlist(stamp);
    return;
  }
  const Host& known = found->second;
  // A store for every event would have the threads contend.
  if (!known.matched) known.matched = true;
  const bool unnamed = !names_timescale && stamp.origin == Origin{{stamp.origin.cluster()}};
  bool lost = false;
  for (const Scope scope : kScopes) {
    if (stamp.origin[scope] == 0) continue;
    const Scope listed_in = unnamed ? known.widest.value_or(scope) : scope;
    const List& list = known.own[listed_in];
    const Edges span = stamp.spans[scope];
    const Edges read{commit_stamp ? earliest_behind(span.earliest) : span.earliest, span.latest};
    const Edges reach = padded(read, furthest_apart(listed_in));
    if (!covers(list.listed, read) && !covers(known.shared.listed, reach)) {
      lost = in_gap(list.listed, read) || in_gap(known.shared.listed, reach);
      if (lost) break;
      continue;
    }
    const auto first = list.windows.lower_bound(read.earliest);
    if (first == list.windows.end() || first->second > span.latest) return;
    const auto last = list.windows.lower_bound(span.latest);
    const bool ends_inside = last != list.windows.end() && last->second <= span.latest;
    replace_spans(stamp, scope,
                  {std::min(span.earliest, first->second), ends_inside ? last->first : span.latest},
                  Trust::doubtful);
    return;
  }
  if (lost && !known.lost_a_list) known.lost_a_list = true;
  unlist(stamp);
}

void Doubts::allow_for_lost_list(std::string_view host, Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found != hosts_.end() && found->second.lost_a_list) unlist(stamp);
}

std::optional<std::string> Doubts::unmatched_host() const {
  for (const auto& [name, host] : hosts_)
    if (!host.matched && !host.has_clear_time) return name;
  return std::nullopt;
}

}  // namespace sc::ledger
