#include "sim/window_check.h"

#include <algorithm>
#include <utility>

namespace sc::lab {

void WindowCheck::on_exposed_read(const Span& read, const Span& servers) {
  may_hide_ = std::max(may_hide_, 2 * (read.half_width() + servers.half_width()));
  const Span both = intersect(read, servers);
  if (const Duration error = both.earliest - both.latest; error > may_hide_)
    wrong_.push_back({read, error});
}

void WindowCheck::on_window(const Span& window) {
  // An open one reaches without end, until it closes.
  std::erase_if(windows_, [&](const Span& known) { return known.earliest == window.earliest; });
  windows_.push_back(window);
}

std::vector<WindowCheck::WrongRead> WindowCheck::take_wrong_reads() {
  const Duration may_hide = std::exchange(may_hide_, {});
  std::erase_if(wrong_, [may_hide](const WrongRead& read) { return read.error <= may_hide; });
  return std::exchange(wrong_, {});
}

std::optional<Duration> WindowCheck::conclude() {
  for (const WrongRead& read : take_wrong_reads()) {
    const auto misses = [&](const Span& window) { return intersect(read.span, window).crossed(); };
    if (std::ranges::all_of(windows_, misses)) return read.error;
  }
  return std::nullopt;
}

}  // namespace sc::lab
