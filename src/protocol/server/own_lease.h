#pragma once

// What a server knows of a site's or region's time from leased pins. Spans from before and after a
// resume are of different times, so news is merged only with a span that is still live.

#include <optional>

#include "protocol/server/own_time.h"

namespace sc {

class OwnLease {
 public:
  OwnLease() = default;
  OwnLease(OwnTime time, ClusterTime expiry) : time_(std::move(time)), expiry_(expiry) {}

  // These two do nothing unless the news is live. `base` names the scope and its era.
  void learn(Provenance source, const Leased& news, const WidthParts& parts, const OwnTime& base) {
    if (renew(news, base)) time_.learn(source, news.estimate, parts);
  }
  // As in OwnTime.
  bool pin(const LeasedPin& leased, LocalTime now, Duration frame_period, const OwnTime& base) {
    return !renew({leased.pin.estimate(now, base.rates()), leased.expiry}, base) ||
           time_.pin(leased.pin, now, frame_period);
  }
  bool refresh(LocalTime now, Duration frame_period) { return time_.refresh(now, frame_period); }
  void carry_over(const Parting& parting) { time_.carry_over(parting); }

  // Absent unless it is live. The two differ as in OwnTime.
  std::optional<Leased> served(LocalTime now) const { return if_live(time_.served(now)); }
  std::optional<Leased> local(LocalTime now) const { return if_live(time_.local(now)); }
  // Live or not.
  const OwnTime& time() const { return time_; }
  ClusterTime expiry() const { return expiry_; }

 private:
  std::optional<Leased> if_live(const std::optional<Estimate>& estimate) const {
    if (!estimate || !is_live(estimate->span, expiry_)) return std::nullopt;
    return Leased{*estimate, expiry_};
  }
  bool renew(const Leased& news, const OwnTime& base) {
    if (!is_live(news.estimate.span, news.expiry)) return false;
    if (!served(news.estimate.as_of)) *this = {OwnTime(base.id(), base.era()), news.expiry};
    expiry_ = std::max(expiry_, news.expiry);
    return true;
  }

  OwnTime time_;
  ClusterTime expiry_;
};

}  // namespace sc
