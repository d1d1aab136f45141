#include "protocol/agent/own_clock.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

constexpr uint8_t kRoundsOnProbation = 4;
// Doubtful windows that are closer than this become one: a wild rate is caught again and again.
constexpr Duration kSameDoubt = 2s;

}  // namespace

std::optional<LocalTime> own_shift(std::span<Source> sources, const Ballot& ballot) {
  auto watched =
      sources | std::views::filter([](const Source& source) { return source.samples != nullptr; });
  std::optional<LocalTime> since;
  for (const Source& source : watched) {
    const auto& shift = source.samples->watch.shift();
    if (!source.shifted || !shift || !source.voted(ballot)) continue;
    for (const Source& other : watched) {
      const auto& second = other.samples->watch.shift();
      if (&other == &source || !second || !shift->matches(*second)) continue;
      const auto [earlier, later] = std::minmax(shift->since, second->since);
      since =
          std::min(since.value_or(kNever), shift->sustained && second->sustained ? earlier : later);
    }
  }
  return since;
}

// The next agent may have to end an open window, and knows only its jumps.
Doubt OwnClock::doubt(Scope scope) const {
  const Window& window = windows_[scope];
  Doubt told = window.doubt;
  if (window.open && window.least_until > told.from) {
    told.add_jump(window.least_until - told.from);
    told.add_jump(window.doubt.jump);
  }
  return told;
}

void OwnClock::begin_round(const HeldSpans& held, const Since& tested, bool counts) {
  jumped_ = false;
  if (counts && probation_ > 0) --probation_;
  for (const Scope scope : kScopes | std::views::reverse) {
    const auto& own = held[scope];
    if (!own) continue;
    windows_[scope].confirmed = tested[scope].value_or(own->span.earliest) - kReadMargin;
    synced_ = own->as_of;
  }
}

void OwnClock::move(Scope scope, ScopeId from, ScopeId to) {
  Window& window = windows_[scope];
  if (from != 0) window.left = from;
  if (to != 0 && window.left != 0 && window.left != to) window = {};
}

void OwnClock::Window::admit_jump(Duration jump) {
  open = true;
  const ClusterTime from = confirmed.value_or(ClusterTime{});
  if (!doubt.any() || from - doubt.until > kSameDoubt) {
    doubt = {.from = from};
    least_until = {};
  }
  doubt.from = std::min(doubt.from, from);
  doubt.until = ClusterTime{kLargestDuration};
  doubt.add_jump(jump);
}

void OwnClock::admit_jump(Duration jump, const Since& since, AgentCounts& counts) {
  admit_covered_freeze(jump, since, counts);
  probation_ = kRoundsOnProbation;
  freeze_covered_ = false;
}

void OwnClock::admit_covered_freeze(Duration jump, const Since& since, AgentCounts& counts) {
  freeze_covered_ = !on_probation();
  for (const Scope scope : kScopes) {
    Window& window = windows_[scope];
    if (const auto& from = since[scope])
      window.confirmed = std::min(window.confirmed.value_or(*from), *from - kReadMargin);
    if (!jumped_ && (window.confirmed || window.had_span)) window.admit_jump(jump);
  }
  if (!std::exchange(jumped_, true)) ++counts.jumps;
}

void OwnClock::prolong_doubt() {
  for (Window& window : windows_.all) window.open = window.doubt.any();
}

void OwnClock::close_doubt(const HeldSpans& held) {
  for (const Scope scope : kScopes) {
    Window& window = windows_[scope];
    const auto& own = held[scope];
    window.had_span |= own.has_value();
    if (own && std::exchange(window.open, false))
      window.doubt.until = std::max(own->span.latest, window.least_until) + kReadMargin;
  }
}

}  // namespace sc
