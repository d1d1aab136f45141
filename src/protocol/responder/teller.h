#pragma once

// The time in a server's reply to a host, and whether it may give any.

#include <utility>

#include "common/time/wall_steps.h"
#include "protocol/sync/messages.h"
#include "protocol/sync/service.h"

namespace sc {

class Teller {
 public:
  // The sum of the wall clock's steps against the counter.
  void set_wall_steps(Duration sum) { wall_steps_ = sum; }

  // `anchor` only says which part of the width its age counts as.
  void tell(const Service& service, bool anchor, LocalTime received, const Instant& now,
            HostReply& reply) {
    reply.offer = service.member ? Offer::no_time : Offer::not_member;
    reply.own_scopes = service.own_scopes;
    if (service.oscillator != now.oscillator || in_doubt(service, now.ticks)) return;
    if (service.member && service.times.cluster().estimate && service.era.id != 0) {
      reply.offer = Offer::time;
      reply.era = service.era;
      reply.utc = service.utc;
    }
    for (const Scope scope : kScopes) {
      const ScopeTime& time = service.times[scope];
      const bool by_itself =
          service.own_scopes && scope != Scope::cluster && (service.member || time.sure);
      const Era era = service.era_of(scope);
      if (!time.estimate || era.id == 0 ||
          !(by_itself || (reply.offer == Offer::time && era == reply.era)))
        continue;
      if (std::exchange(eras_[scope], era) != era) rates_[scope] = era.rates();
      const Rates& rates = rates_[scope];
      WidthParts parts = time.parts;
      (anchor ? parts.frame_age : parts.poll_age) +=
          time.estimate->at(now.ticks, rates).half_width() - parts.total();
      reply.times[scope] = {time.id, answer(*time.estimate, received, now.ticks, rates),
                            PackedParts::of(parts)};
      if (!reply.utc || scope == Scope::site) {
        reply.trails[scope] =
            time.track.trail(reply.times[scope].answer, received, now.ticks, era, rates);
      }
      if (era != reply.era) reply.times[scope].own_era = era;
    }
  }

 private:
  // The counter may have stood still, and the control thread has yet to find out.
  bool in_doubt(const Service& service, LocalTime now) const {
    return WallSteps(service.wall_steps).observe(wall_steps_, now - service.steps_watched) != 0ns;
  }

  PerScope<Era> eras_;
  PerScope<Rates> rates_;  // they take far longer to make than a reply does
  Duration wall_steps_{};
};

}  // namespace sc
