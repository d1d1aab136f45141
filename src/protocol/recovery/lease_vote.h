#pragma once

// Rebuilds leased spans from the hosts', so that servers which reboot late in a cut go on.
//
// A host whose lease has lapsed votes too, for any time. Otherwise hosts that were frozen would be
// the last with a vote. One that has no lease votes with a readable base span, and so can dissent.
// Hosts of other sites count too, since they outvote wrong ones in the cluster's scope.

#include "protocol/recovery/handbacks.h"

namespace sc {

class LeaseVote {
 public:
  // As in Handbacks.
  void add(Handback handback, const Instant& now, LocalTime not_before) {
    PerScope<ClusterTime> expiries;
    expiries.all.fill(kNoExpiry);
    for (const Scope scope : {Scope::region, Scope::site}) {
      const auto& [time, expiry] = handback.leases[scope];
      if (time.id == 0 || !plausible(expiry)) {
        if (!is_readable(handback, scope)) expiries[scope] = {};
        continue;
      }
      handback.times[scope] = time;
      expiries[scope] = expiry;
    }
    // As in the count of base spans, a readable cluster time decides whose dissent is heard.
    if (!is_readable(handback, Scope::cluster)) handback.times.cluster() = {};
    handback.present.reset();
    votes_.add(handback, now, not_before, /*own_scopes=*/true, expiries);
  }
  std::optional<Handbacks::Agreed> take(LocalTime now, Handbacks::Known known) {
    known.own_scopes = true;
    for (auto& scope : known.scopes.all) scope.backing = {.frames_lost = true};
    return votes_.take(now, known);
  }
  void on_pause(Duration length, LocalTime now) { votes_.on_pause(length, now); }

 private:
  static bool is_readable(const Handback& handback, Scope scope) {
    const Span& span = handback.times[scope].span;
    return plausible(span) && span.half_width() <= handback.era_of(scope).refuse;
  }

  Handbacks votes_;
};

}  // namespace sc
