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

void OwnClock::begin_round(const std::optional<Estimate>& held, bool counts) {
  jumped_ = false;
  if (counts && probation_ > 0) --probation_;
  if (!held) return;
  confirmed_ = held->span.earliest - kReadMargin;
  synced_ = held->as_of;
}

void OwnClock::admit_jump(Duration jump, std::optional<ClusterTime> since, AgentCounts& counts) {
  if (since) confirmed_ = std::min(confirmed_.value_or(*since), *since - kReadMargin);
  probation_ = kRoundsOnProbation;
  if (jumped_) return;
  jumped_ = doubt_open_ = true;
  const ClusterTime from = confirmed_.value_or(ClusterTime{});
  if (!doubt_.any() || from - doubt_.until > kSameDoubt) {
    doubt_ = {.from = from};
    least_until_ = {};
  }
  doubt_.from = std::min(doubt_.from, from);
  doubt_.until = ClusterTime{kLargestDuration};
  doubt_.add_jump(jump);
  ++counts.jumps;
}

void OwnClock::close_doubt(const Estimate& held) {
  if (std::exchange(doubt_open_, false))
    doubt_.until = std::max(held.span.latest, least_until_) + kReadMargin;
}

}  // namespace sc
