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

  // `anchor` only says which part of the width its age counts as. Only a host that `takes_leases`
  // is told of leased spans and resumes.
  void tell(const Service& service, bool anchor, bool takes_leases, LocalTime received,
            const Instant& now, HostReply& reply) {
    reply.offer = service.member ? Offer::no_time : Offer::not_member;
    reply.own_scopes = service.own_scopes;
    if (service.oscillator != now.oscillator || in_doubt(service, now.ticks)) return;
    if (service.member && service.times.cluster().estimate && service.era.id != 0) {
      reply.offer = Offer::time;
      reply.era = service.era;
      reply.utc = service.utc;
    }
    Era shared = reply.era;  // a reply has room for no other beside a lease
    for (const Scope scope : kScopes) {
      const ScopeTime& time = service.times[scope];
      const Era era = service.era_of(scope);
      if (era.id == 0) continue;
      if (std::exchange(eras_[scope], era) != era) rates_[scope] = era.rates();
      const bool by_itself = scope != Scope::cluster && (service.member || time.sure);
      const bool leased =
          time.leased && takes_leases && by_itself && (shared.id == 0 || shared == era) &&
          serves_hosts(time.leased->estimate.at(now.ticks, rates_[scope]), time.leased->expiry);
      const bool offered = reply.offer == Offer::time && era == reply.era;
      if (!leased && !(time.estimate && (offered || (service.own_scopes && by_itself)))) continue;
      give(scope, time, leased, anchor, received, now.ticks, reply);
      add_lineage(time, takes_leases, reply.times[scope]);
      if (leased) shared = era;
    }
  }

 private:
  static void add_lineage(const ScopeTime& time, bool takes_leases, ScopeAnswer& told) {
    if (takes_leases) {
      told.unbroken_since = time.unbroken_since;
    } else if (time.former_era) {
      told.own_era = time.former_era;
    }
  }

  void give(Scope scope, const ScopeTime& time, bool leased, bool anchor, LocalTime received,
            LocalTime now, HostReply& reply) const {
    const Rates& rates = rates_[scope];
    const LeasedTime* lease = leased ? &time.leased.value() : nullptr;
    const Estimate& estimate = leased ? lease->estimate : time.estimate.value();
    WidthParts parts = leased ? lease->parts : time.parts;
    (anchor ? parts.frame_age : parts.poll_age) +=
        estimate.at(now, rates).half_width() - parts.total();
    ScopeAnswer& told = reply.times[scope];
    told = {time.id, answer(estimate, received, now, rates), PackedParts::of(parts)};
    if (!reply.utc || scope == Scope::site) {
      const Track& track = leased ? lease->track : time.track;
      reply.trails[scope] = track.trail(told.answer, received, now, eras_[scope], rates);
    }
    if (eras_[scope] != reply.era) told.own_era = eras_[scope];
    if (!leased) return;
    told.lease = {lease->expiry};
    if (time.estimate) told.lease->base = answer(*time.estimate, received, now, rates);
    reply.own_scopes = true;
  }

  // The counter may have stood still, and the control thread has yet to find out.
  bool in_doubt(const Service& service, LocalTime now) const {
    return WallSteps(service.wall_steps).observe(wall_steps_, now - service.steps_watched) != 0ns;
  }

  PerScope<Era> eras_;
  PerScope<Rates> rates_;  // they take far longer to make than a reply does
  Duration wall_steps_{};
};

}  // namespace sc
