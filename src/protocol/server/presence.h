#pragma once

// Notices that a server's process was away, and keeps the timeline of its waits.
//
// A wait may count an absence short, since that only makes it longer. A permission, a report or a
// reading of a wall clock may not: nothing shows what happened meanwhile. So those lapse at a
// pause.

#include <algorithm>
#include <utility>

#include "common/time/wall_steps.h"
#include "protocol/server/now.h"

namespace sc {

// Between two events.
struct Absence {
  Duration late{};    // past the timer that the process had asked for
  Duration frozen{};  // what its counter may have lost besides, by a step of its wall clock

  bool paused() const { return late > kLongestAbsence; }
  Duration longest() const { return late + frozen; }
  bool maybe_paused() const { return longest() > kLongestAbsence; }
};

class Presence {
 public:
  // The timeline counts no step of the counter as longer than this, so that a jump can't cut a wait
  // short.
  static constexpr Duration kLongestStep = 2s;

  explicit Presence(const Now& now) : last_(now) {}

  // Before each event. `due` is the timer that the last one left.
  Absence advance(const Now& now, LocalTime due) {
    const Now before = std::exchange(last_, now);
    if (now.instant.oscillator == before.instant.oscillator)
      steady_ += std::clamp(now.instant.ticks - before.instant.ticks, 0ns, kLongestStep);
    const Duration late = now.instant.ticks - std::max(due, before.instant.ticks);
    return {std::clamp(late, 0ns, kLongestElapsed), lost_time(before.wall_steps, now.wall_steps)};
  }

  // The quorum's timeline. It never goes back, and begins with the process.
  LocalTime steady() const { return steady_; }

 private:
  Now last_;
  LocalTime steady_;
};

}  // namespace sc
