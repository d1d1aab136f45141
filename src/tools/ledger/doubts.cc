#include "tools/ledger/doubts.h"

#include <algorithm>
#include <cctype>

namespace sc::ledger {
namespace {

Edges padded(Edges range, int64_t by) {
  return {std::max(range.earliest, INT64_MIN + by) - by,
          std::min(range.latest, INT64_MAX - by) + by};
}

void replace_spans(Stamp& stamp, Edges span, Trust trust) {
  const Scope scope = stamp.widest_scope();
  Stamp widened{.trust = trust, .place = stamp.place};
  widened.origin[scope] = stamp.origin[scope];
  widened.spans[scope] = span;
  stamp = widened;
}

}  // namespace

bool Doubts::LessInAnyCase::operator()(std::string_view a, std::string_view b) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  return std::ranges::lexicographical_compare(a, b, {}, lower, lower);
}

void Doubts::add_window(std::string_view host, Edges window) {
  Host& known = hosts_[std::string(host)];
  join(known.in_cluster, window);
  join(known.in_narrower_scope, padded(window, kWidestSpanNs));
}

void Doubts::add_clear(std::string_view host, Edges time) {
  join(hosts_[std::string(host)].clear, time);
}

void Doubts::close() {
  closed_ = true;
  for (auto& [name, host] : hosts_) {
    host.listed = host.in_cluster;
    for (const auto& [latest, earliest] : host.clear) join(host.listed, {earliest, latest});
    std::erase_if(host.listed, [&clear = host.clear](const auto& range) {
      const auto next = clear.lower_bound(range.second);
      return next == clear.end() || next->second > range.first;
    });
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

void Doubts::widen(std::string_view host, bool commit_stamp, Stamp& stamp) const {
  const Scope scope = stamp.widest_scope();
  const Edges span = stamp.spans[scope];
  const Edges read{commit_stamp ? earliest_behind(span.earliest) : span.earliest, span.latest};
  const auto found = hosts_.find(host);
  // A store for every event would have the threads contend.
  if (found != hosts_.end() && !found->second.matched) found->second.matched = true;
  const Edges reach = padded(read, scope == Scope::cluster ? 0 : kWidestSpanNs);
  if (found == hosts_.end() || !covers(found->second.listed, reach)) {
    if (found != hosts_.end() && !found->second.lost_a_list && in_gap(found->second.listed, reach))
      found->second.lost_a_list = true;
    replace_spans(stamp, {INT64_MIN, INT64_MAX}, Trust::unlisted);
    return;
  }

  const Ranges& windows =
      scope == Scope::cluster ? found->second.in_cluster : found->second.in_narrower_scope;
  const auto first = windows.lower_bound(read.earliest);
  if (first == windows.end() || first->second > span.latest) return;
  const auto last = windows.lower_bound(span.latest);
  const bool ends_inside = last != windows.end() && last->second <= span.latest;
  replace_spans(stamp,
                {std::min(span.earliest, first->second), ends_inside ? last->first : span.latest},
                Trust::doubtful);
}

void Doubts::allow_for_lost_list(std::string_view host, Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found != hosts_.end() && found->second.lost_a_list)
    replace_spans(stamp, {INT64_MIN, INT64_MAX}, Trust::unlisted);
}

std::optional<std::string> Doubts::unmatched_host() const {
  for (const auto& [name, host] : hosts_)
    if (!host.matched && host.clear.empty()) return name;
  return std::nullopt;
}

}  // namespace sc::ledger
