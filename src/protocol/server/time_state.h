#pragma once

// All that a server knows of the time: its own spans, and what its peers last said. Both belong to
// one era, and are forgotten together.

#include "protocol/server/own_time.h"
#include "protocol/server/peers.h"

namespace sc {

struct TimeState {
  SiteId site = 0;
  Frame frame;  // the newest, committed or not. It says whom to poll, and gives no time
  Era era;
  Rates rates;
  PerScope<OwnTime> times;
  Peers peers;

  void forget(Scope scope, ScopeId id) {
    times[scope] = {id, era};
    peers.forget_times(scope);
  }
  void forget_all() {
    for (const Scope scope : kScopes) forget(scope, times[scope].id());
  }
  // Moves to `other` if it is later. False if it is earlier: its spans then mean nothing here.
  bool enter(const Era& other) {
    if (other.id > era.id) {
      era = other;
      rates = other.rates();
      forget_all();
    }
    return other.id != 0 && other == era;
  }
  bool in_dispute(LocalTime now) const { return peers.stands_alone(site, now, rates); }
  std::optional<Span> readable(Scope scope, LocalTime now) const {
    const auto served = times[scope].served(now);
    if (!served || served->span.half_width() > era.refuse) return std::nullopt;
    return served->span;
  }
};

}  // namespace sc
