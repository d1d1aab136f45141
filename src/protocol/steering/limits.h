#pragma once

// What earlier pins allow a new one. Every limit here is true if the oscillator of the new pin is
// sound, as far as the earlier pins on sound oscillators go.

#include <optional>
#include <vector>

#include "protocol/steering/evidence.h"

namespace sc {

// Two sets of pins: both count.
Limit tighter(const Limit& a, const Limit& b);

// How far the highest and lowest valid T part, at least, while no pin binds them.
Duration parted(Duration unsteered, const Rates& rates);

// The proofs that one report has against the pins of one timeline.
class Proofs {
 public:
  Proofs(const Timeline& line, const Evidence& evidence, size_t report);

  // What all the timeline's pins allow. Nothing, if the report can't be related to some of them.
  std::optional<Limit> allowed() const;
  // One of a row's two bounds, moved to the report's instant by the best proof there is.
  Bound moved(const Row& row, const Bound& bound) const;
  // No proof, but the most that a better link to the row's oscillator could make of that.
  Limit at_best(const Row& row, const Bound& bound) const;
  // The same for any pins up to `horizon`, of which nothing else is known.
  Bound unknown_up_to(ClusterTime horizon) const;
  // What those from before the frame's gap allow, with the credit of any word on that.
  std::optional<Limit> before_gap() const;

 private:
  Limit direct(const Row& row, const Bound& bound) const;
  Limit by_estimates(ClusterTime horizon) const;
  Limit by_own_pin(ClusterTime horizon) const;
  Limit by_wider_time() const;

  const Timeline* line_;
  const Evidence* evidence_;
  size_t report_;
  const Row* own_;  // on the report's oscillator, or null
  Elapsed since_own_;
  std::vector<Estimate> estimates_;
};

// How far the lower edge of a pin at report `low` may lie above the upper edge of one at `high` in
// the same frame. Nothing, if no messages relate the two.
std::optional<Duration> room(const Evidence& evidence, size_t low, size_t high);

}  // namespace sc
