#include "protocol/server/held_permits.h"

#include <utility>

namespace sc {

void HeldPermits::offer(const Frame& frame, bool is_new, const Quorum& quorum,
                        const PerScope<ScopeId>& ids) {
  // A new steerer commits the inherited frame again, under its own epoch.
  if (std::exchange(offered_in_, quorum.epoch()) == quorum.epoch() && !is_new) return;
  offered_.reset();
  // A frame that comes from disks may have lost to a rival, which gave the scopes other births.
  if (quorum.payload_incomplete() || !frame.permits) return;
  offered_ = {.position = quorum.position(), .ids = ids};
  for (const Scope scope : {Scope::region, Scope::site})
    offered_->permits[scope] = permit_in(frame, {scope, ids[scope]});
}

PerScope<Pins> HeldPermits::take_committed(const quorum::Position& committed) {
  if (!offered_ || !committed.covers(offered_->position)) return {};
  held_ = *std::exchange(offered_, std::nullopt);
  PerScope<Pins> first;
  for (const Scope scope : kScopes) {
    const auto& permit = held_.permits[scope];
    if (!permit || !permit->birth) continue;
    first[scope].unbroken_since = permit->birth->unbroken_since();
    for (const Birth::FirstPin& pin : permit->birth->pins) {
      first[scope].pins.push_back({.scope = scope,
                                   .id = held_.ids[scope],
                                   .era = permit->era,
                                   .at = pin.at,
                                   .span = pin.span,
                                   .hold = permit->birth->hold,
                                   .horizon = permit->birth->horizon,
                                   .reserve = pin.reserve});
    }
  }
  return first;
}

}  // namespace sc
