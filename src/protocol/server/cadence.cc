#include "protocol/server/cadence.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

// A quick takeover saves about half as much, which wider pins would dwarf.
constexpr Duration kWidestBriskPin = 60us;
// A delay counts for between this long and twice that.
constexpr Duration kMemory = 30s;
// A scope's delays are watched this long before its voters go by them.
constexpr Duration kFirstWatch = 2s;

}  // namespace

void Cadence::advance(const Settings& settings, LocalTime due, LocalTime now) {
  usual_period_ = settings.frame_period;
  usual_patience_ = settings.takeover_after;
  now_ = now;
  if (now - turned_ >= kMemory) {
    turned_ = now;
    longest_delay_ = {0ns, longest_delay_[0]};
    before_ = {};
  }
  if (now > due) on_delay(now - due);
}

// One that answers so soon was only slow, and should have been waited for.
void Cadence::on_joined(ServerId voter, LocalTime now) {
  if (voter == before_.server && before_.patience) on_delay(now - before_.heard);
}

// A longer one is an outage, which no patience would have sat out.
void Cadence::on_delay(Duration delay) {
  if (delay < usual_patience_) longest_delay_[0] = std::max(longest_delay_[0], delay);
}

// An operator who has made frames rarer than heartbeats wants to spare packets.
void Cadence::on_commit(const Frame& frame) {
  const bool narrow = std::ranges::all_of(frame.timelines.front().rows, [&](const Row& row) {
    return !frame.is_fresh(row) || row.pin.half_width() <= kWidestBriskPin;
  });
  brisk_until_ = narrow && usual_period_ <= usual_patience_ / 4 ? now_ + usual_patience_ : now_;
}

// A frame waits one more period for a silent anchor, so a roll call then comes between.
Duration Cadence::call_period() const {
  return brisk() ? frame_period() * 3 / 2 : usual_patience_ / 4;
}

std::optional<Duration> Cadence::patience() const {
  if (!brisk() || (!before_.patience && now_ - began_ < kFirstWatch)) return std::nullopt;
  const Duration needed = 2 * (frame_period() + std::ranges::max(longest_delay_));
  return std::min(std::max(needed, before_.patience.value_or(0ns)), usual_patience_);
}

// The others widen while a dead anchor's pin holds, so a hold should outlast only a takeover. It
// shrinks by less than the time advances, or the horizon would stand still.
Duration Cadence::hold_after(const Frame& last) const {
  const auto wait = patience();
  return wait && last.hold > 0ns ? std::max(2 * *wait, last.hold - frame_period() / 2)
                                 : kLongestHold;
}

}  // namespace sc
