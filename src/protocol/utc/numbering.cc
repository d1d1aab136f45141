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
    saw_whole_list_ = true;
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
           abs(one.last.newest.value_or(kLargestDuration)) <=
               std::min(one.last.error + bound + kNotableMove, kNearlyHalfASecond);
  });
}

// With no NTP source, chronyd can have started only on a reference clock that gives the whole time,
// or on `local`, whose stratum the pulses then keep. Any of the clocks may be that one.
bool Numbering::clocks_number_themselves() const {
  return saw_whole_list_ && !sources_.empty() &&
         std::ranges::all_of(sources_ | std::views::values, [](const Source& one) {
           const SourceReply& source = one.last;
           if (!source.is_clock) return false;
           if (source.selected) return source.stratum == 0;
           return !source.newest ||
                  (one.changes == kChangesNeeded && abs(*source.newest) <= kNearlyHalfASecond);
         });
}

bool Numbering::vouches_for(const Tracking& tracking, const WallReading& clock) {
  follow(tracking, clock);
  numbered_ = numbered_ || tracking.was_gathering || ntp_agrees(tracking.bound) ||
              clocks_number_themselves();
  return numbered_;
}

}  // namespace sc
