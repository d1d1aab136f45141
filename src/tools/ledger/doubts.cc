#include "tools/ledger/doubts.h"

#include <algorithm>
#include <cctype>

namespace sc::ledger {

bool Doubts::LessInAnyCase::operator()(std::string_view a, std::string_view b) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  return std::ranges::lexicographical_compare(a, b, {}, lower, lower);
}

void Doubts::add(std::string_view host, Edges window) {
  Host& known = hosts_[std::string(host)];
  join(known.in_cluster, window);
  join(known.in_narrower_scope,
       {std::max(window.earliest, INT64_MIN + kWidestSpanNs) - kWidestSpanNs,
        std::min(window.latest, INT64_MAX - kWidestSpanNs) + kWidestSpanNs});
}

void Doubts::join(Windows& windows, Edges window) {
  for (auto it = windows.lower_bound(window.earliest);
       it != windows.end() && it->second <= window.latest; it = windows.erase(it))
    window = {std::min(window.earliest, it->second), std::max(window.latest, it->first)};
  windows.emplace(window.latest, window.earliest);
}

void Doubts::widen(std::string_view host, bool commit_stamp, Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return;
  const auto& [in_cluster, in_narrower_scope, matched] = found->second;
  if (!matched) matched = true;  // a store for every event would have the threads contend
  const Scope scope = stamp.widest_scope();
  const Edges span = stamp.spans[scope];
  const Windows& windows = scope == Scope::cluster ? in_cluster : in_narrower_scope;

  const auto first =
      windows.lower_bound(commit_stamp ? earliest_behind(span.earliest) : span.earliest);
  if (first == windows.end() || first->second > span.latest) return;
  const auto last = windows.lower_bound(span.latest);
  const bool ends_inside = last != windows.end() && last->second <= span.latest;

  Stamp widened{.doubtful = true, .place = stamp.place};
  widened.origin[scope] = stamp.origin[scope];
  widened.spans[scope] = {std::min(span.earliest, first->second),
                          ends_inside ? last->first : span.latest};
  stamp = widened;
}

std::optional<std::string> Doubts::unmatched_host() const {
  for (const auto& [name, host] : hosts_)
    if (!host.matched) return name;
  return std::nullopt;
}

}  // namespace sc::ledger
