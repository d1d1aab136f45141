#include "protocol/utc/locks.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// chronyd locks pulses to samples that it shows only at their clock's next poll, and its first poll
// may have too few.
constexpr int kPollsUntilDead = 2;

}  // namespace

void Locks::on_source(uint32_t index, const SourceReply& source, Duration now) {
  now_ = now;
  if (!source.listed) {
    sources_.erase(sources_.lower_bound(index), sources_.end());
    count_ = std::min(count_.value_or(index), index);
    return;
  }
  if (count_ <= index) count_.reset();
  Source& one = sources_.try_emplace(index, Source{source, now}).first->second;
  if (one.last.id != source.id || one.last.newest) one.empty_since = now;
  one.last = source;
  one.is_dead = !source.newest && (now - one.empty_since) / kPollsUntilDead > source.spread;
}

void Locks::on_unsynchronized() {
  if (selected_) *this = {};
}

Duration Locks::slip_of(const Tracking& tracking) {
  // Locked pulses are selected just as their lock comes to life, before it shows a sample.
  if (std::exchange(selected_, tracking.source) != tracking.source) {
    for (auto& [index, one] : sources_) one = {one.last, now_};
  }
  const auto sources = sources_ | std::views::values;
  if (std::ranges::any_of(sources, [&](const Source& one) {
        return one.last.id == tracking.source && !one.last.is_clock;
      }))
    return 0ns;
  if (!knows_list()) return kLargestDuration;
  Duration widest{};
  for (const auto& [source, empty_since, is_dead] : sources) {
    if (!source.is_clock || source.id == tracking.source || is_dead) continue;
    if (!source.newest) return kLargestDuration;
    widest = std::max(widest, source.error);
  }
  // A pulse is misnumbered only by a clock that errs by half its period, and then lies within half
  // a period of that clock.
  return widest > tracking.half_period() ? 2 * std::min(widest, kLargestDuration / 2) : 0ns;
}

}  // namespace sc
