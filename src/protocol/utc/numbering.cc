#include "protocol/utc/numbering.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// An interleaved or filtered measurement may reach back to the one before it.
constexpr int kChangesNeeded = 2;

// chronyd's time is `ahead` of a source's. One whose `error` reaches the next second says nothing.
bool bears_out(Duration ahead, Duration error, Duration chronyds_bound) {
  return error <= kNearlyHalfASecond &&
         abs(ahead) <= std::min(error + chronyds_bound + kNotableMove, kNearlyHalfASecond);
}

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
  }
  one.last = source;
}

// Begins again if chronyd's time has moved by another's doing, or may have.
void Numbering::follow(const Tracking& tracking, const WallReading& clock) {
  const Duration raw = clock.wall - clock.adjusted;
  const Duration ahead = clock.adjusted + tracking.correction;
  const Duration taken_off = tracking.updated != updated_ ? tracking.taken_off : 0ns;
  if (!raw_ || abs(raw - *raw_) > kLongestLull || abs(ahead - ahead_ + taken_off) > kNotableMove)
    *this = {};
  raw_ = raw;
  ahead_ = ahead;
  updated_ = tracking.updated;
}

bool Numbering::ntp_agrees(Duration bound) const {
  return std::ranges::any_of(sources_ | std::views::values, [&](const Source& one) {
    return !one.last.is_clock && one.changes == kChangesNeeded &&
           bears_out(one.last.newest.value_or(kLargestDuration), one.last.error, bound);
  });
}

bool Numbering::vouches_for(const Tracking& tracking, const WallReading& clock,
                            const std::optional<UtcSpan>& agreed) {
  follow(tracking, clock);
  numbered_ = numbered_ || tracking.was_gathering || ntp_agrees(tracking.bound);
  if (agreed && !numbered_) {
    const UtcTime middle = agreed->earliest + agreed->half_width();
    numbered_ = bears_out(UtcTime{clock.wall + tracking.correction} - middle,
                          agreed->half_width() + clock.blur, tracking.bound);
  }
  return numbered_;
}

}  // namespace sc
