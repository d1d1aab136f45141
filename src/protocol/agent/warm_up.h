#pragma once

// Holds a host's first span back while a late packet may have spoilt it, since it has no older
// edges to make up for one. That only delays the first read.

#include <optional>

#include "protocol/agent/schedule.h"
#include "protocol/client/finder.h"

namespace sc {

class WarmUp {
 public:
  // The span that is held back, as a round ends.
  struct Look {
    Duration half_width{};
    Duration hop{};
    Duration mark{};
    Duration drift{};  // over one period
  };

  void begin(LocalTime now) {
    since_ = now;
    given_ = {};
  }
  // Ends the hold if the span is as good as it will get, or has waited too long.
  void review(const Look& span, const Finder& finder, Schedule& schedule, LocalTime now);

  bool holds() const { return since_.has_value(); }
  // A narrower scope's first span may come from other replies than the cluster's, and late ones.
  bool may_hold_scopes(LocalTime now) const { return now < scopes_warm_at_; }
  // A span that programs may have read is never taken back.
  void give(const auto& published) {
    for (const Scope scope : kScopes) given_[scope] |= published[scope].estimate.has_value();
  }
  bool has_given(Scope scope) const { return given_[scope]; }
  // Whether a later round has taken as long as the first.
  bool path_is_regular(const Pool& pool, const Schedule& schedule, Duration drift) const {
    return schedule.began() >= since_ && pool.path().usual_lateness() < drift;
  }

 private:
  std::optional<LocalTime> since_;
  LocalTime scopes_warm_at_ = LocalTime::min();
  PerScope<bool> given_{};
};

}  // namespace sc
