#include "protocol/utc/numbering.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// An interleaved or filtered measurement may reach back to the one before it.
constexpr int kChangesNeeded = 2;

}  // namespace

void Numbering::on_source(const SourceReply& source) {
  if (!source.listed) {
    sources_.erase(sources_.lower_bound(std::exchange(next_, 0)), sources_.end());
    return;
  }
  Source& one = sources_.try_emplace(next_++, Source{source}).first->second;
  if (one.last.id != source.id || !source.newest) {
    one.changes = 0;
  } else if (one.last.newest != source.newest) {
    one.changes = std::min(one.changes + 1, kChangesNeeded);
    one.taken_after = std::exchange(one.showed_at, wandered_);
  }
  one.last = source;
}

// Begins again if chronyd's time has moved by another's doing, or may have. Smaller moves add up,
// whoever makes them, and so does the oscillator's drift.
void Numbering::follow(const Tracking& tracking, const WallReading& clock,
                       uint32_t oscillator_ppm) {
  const Duration raw = clock.wall - clock.adjusted;
  const Duration ahead = clock.adjusted + tracking.correction;
  const Duration taken_off = tracking.updated != updated_ ? tracking.taken_off : 0ns;
  if (!raw_ || abs(raw - *raw_) > kLongestLull || abs(ahead - ahead_ + taken_off) > kNotableMove)
    *this = {};
  if (raw_) {
    const Duration further =
        std::min<Duration>(abs(ahead - ahead_), 1s) + abs(raw - *raw_) * oscillator_ppm / 1'000'000;
    wandered_ += further;
    heard_within_ += further;
    started_within_ += further;
  }
  raw_ = raw;
  ahead_ = ahead;
  updated_ = tracking.updated;
}

// chronyd's time is `ahead` of a source's, but for what it has wandered `since`.
void Numbering::hear(Duration ahead, Duration error, Duration since, Duration chronyds_bound) {
  if (abs(ahead) <= error + chronyds_bound + kNotableMove)
    heard_within_ = std::min(heard_within_, abs(ahead) + error + since);
}

bool Numbering::vouches_for(const Tracking& tracking, const WallReading& clock,
                            const std::optional<UtcSpan>& agreed, uint32_t oscillator_ppm) {
  follow(tracking, clock, oscillator_ppm);
  if (tracking.was_gathering) started_within_ = 0ns;
  // Fast pulses may be misnumbered within a source's error, so the narrower witness decides.
  const Duration widest = agreed ? agreed->half_width() + clock.blur : kLargestDuration;
  for (const auto& [source, changes, showed_at, taken_after] : sources_ | std::views::values) {
    if (!source.is_clock && source.newest && changes == kChangesNeeded && source.error <= widest)
      hear(*source.newest, source.error, wandered_ - taken_after, tracking.bound);
  }
  if (agreed) {
    const UtcTime middle = agreed->earliest + agreed->half_width();
    hear(UtcTime{clock.wall + tracking.correction} - middle, widest, 0ns, tracking.bound);
  }
  return within() <= kNearlyHalfASecond;
}

}  // namespace sc
