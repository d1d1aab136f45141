#pragma once

// Spans that were already too wide to read when a server dropped them for steps that it did not
// see.
//
// They may be behind by a freeze of any length, so nobody is given them. But a freeze leaves a
// lower edge true. If nobody has steered for as long as a span can be read, no read is left that a
// time which resumes from them could contradict. `recover --down-for` may vouch for that.

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/server/time_state.h"

namespace sc {

class Shelf {
 public:
  Shelf() = default;
  // `parting` covers the steps that show.
  Shelf(const TimeState& dropped, const Parting& parting) {
    if (dropped.any_readable(parting.after.ticks)) return;
    for (const Scope scope : kScopes)
      times_[scope].emplace(dropped.times[scope]).carry_over(parting);
  }

  // A span from any other source shows that the time has gone on without these.
  void drop_if_outdated(const TimeState& state) {
    for (const Scope scope : kScopes) {
      auto& time = times_[scope];
      const OwnTime& present = state.times[scope];
      if (time && (present.held() != OwnTime::Held{} || present.id() != time->id() ||
                   present.era() != time->era() || state.frame(scope).era.id > time->era().id))
        time.reset();
    }
  }

  // Puts back those that one steerer pins, if its word is long enough.
  void restore(TimeState& state, Scope steerer, Duration down_for) {
    drop_if_outdated(state);
    for (const Scope scope : kScopes) {
      auto& time = times_[scope];
      if (!time || state.steerer_of(scope) != steerer ||
          down_for < time->era().readable_for() + kLongestHold)
        continue;
      state.times[scope] = std::move(*time);
      time.reset();
    }
  }

 private:
  PerScope<std::optional<OwnTime>> times_;
};

}  // namespace sc
