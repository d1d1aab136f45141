#pragma once

// The time in a server's reply to a host, and whether it may give any.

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
    const bool same_oscillator = service.oscillator == now.oscillator;
    if (!service.member || !service.times.cluster().estimate || service.era.id == 0 ||
        !same_oscillator || in_doubt(service))
      return;
    if (service.era != era_) {
      era_ = service.era;
      rates_ = era_.rates();
    }
    reply.offer = Offer::time;
    reply.era = service.era;
    reply.utc = service.utc;
    for (const Scope scope : kScopes) {
      const ScopeTime& time = service.times[scope];
      if (!time.estimate) continue;
      WidthParts parts = time.parts;
      (anchor ? parts.frame_age : parts.poll_age) +=
          time.estimate->at(now.ticks, rates_).half_width() - parts.total();
      reply.times[scope] = {time.id, answer(*time.estimate, received, now.ticks, rates_),
                            PackedParts::of(parts)};
    }
  }

 private:
  // The counter may have stood still, and the control thread has yet to find out.
  bool in_doubt(const Service& service) const {
    return service.wall_steps && lost_time(*service.wall_steps, wall_steps_) > 0ns;
  }

  Era era_;
  Rates rates_;  // they take far longer to make than a reply does
  Duration wall_steps_{};
};

}  // namespace sc
