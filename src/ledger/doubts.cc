#include "ledger/doubts.h"

#include <algorithm>

namespace sc::ledger {
namespace {

// Twice the half-width past which hosts refuse.
constexpr int64_t kWidestSpanNs = 500'000'000;

}  // namespace

void Doubts::add(std::string_view host, Edges window) {
  auto& windows = windows_[std::string(host)];
  for (auto it = windows.lower_bound(window.earliest);
       it != windows.end() && it->second <= window.latest; it = windows.erase(it))
    window = {std::min(window.earliest, it->second), std::max(window.latest, it->first)};
  windows.emplace(window.latest, window.earliest);
}

void Doubts::widen(std::string_view host, bool commit_stamp, Stamp& stamp) const {
  const auto found = windows_.find(host);
  if (found == windows_.end()) return;
  const auto& windows = found->second;
  const Scope scope = stamp.widest_scope();
  const Edges span = stamp.spans[scope];
  const int64_t reach = commit_stamp ? kWidestSpanNs : 0;

  const auto first = windows.lower_bound(std::max(span.earliest, INT64_MIN + reach) - reach);
  if (first == windows.end() || first->second > span.latest) return;
  const auto last = windows.lower_bound(span.latest);
  const bool ends_inside = last != windows.end() && last->second <= span.latest;

  Stamp widened{.doubtful = true, .place = stamp.place};
  widened.origin[scope] = stamp.origin[scope];
  widened.spans[scope] = {std::min(span.earliest, first->second),
                          ends_inside ? last->first : span.latest};
  stamp = widened;
}

}  // namespace sc::ledger
