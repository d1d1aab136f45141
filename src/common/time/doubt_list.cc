#include "common/time/doubt_list.h"

#include <algorithm>
#include <ranges>

namespace sc {
namespace {

// A window is found in cluster time. A narrower scope's time stays near the cluster's spans, so
// the widest of those that the default limit allows is added.
constexpr Duration kWidestSpan = 500ms;

Span in_narrower_scope(const Span& window) {
  return {window.earliest - kWidestSpan,
          std::min(window.latest + kWidestSpan, ClusterTime{kLargestDuration})};
}

}  // namespace

void DoubtList::add(Span window) {
  const auto first = std::ranges::lower_bound(windows, window.earliest, {}, &Span::latest);
  const auto last = std::ranges::upper_bound(windows, window.latest, {}, &Span::earliest);
  if (first < last)
    window = {std::min(window.earliest, first->earliest), std::max(window.latest, last[-1].latest)};
  windows.insert(windows.erase(first, std::max(first, last)), window);
  if (windows.size() <= kMostWindows) return;

  const auto gap_before = [&](size_t i) { return windows[i].earliest - windows[i - 1].latest; };
  const size_t closest =
      std::ranges::min(std::views::iota(size_t{1}, windows.size()), {}, gap_before);
  windows[closest - 1].latest = windows[closest].latest;
  windows.erase(windows.begin() + static_cast<ptrdiff_t>(closest));
}

void DoubtList::add_if_ended(const DoubtfulWindow& window) {
  if (window.count > 0 && window.to < ClusterTime{kLargestDuration}) add({window.from, window.to});
}

DoubtList DoubtList::in_scope(Scope scope) const {
  if (scope == Scope::cluster) return *this;
  DoubtList list;
  if (complete_since) list.complete_since = *complete_since + kWidestSpan;
  for (const Span& window : windows) list.add(in_narrower_scope(window));
  return list;
}

DoubtfulWindow in_scope(const DoubtfulWindow& window, Scope scope) {
  if (scope == Scope::cluster || window.count == 0) return window;
  const auto [from, to] = in_narrower_scope({window.from, window.to});
  return {window.count, from, to};
}

}  // namespace sc
