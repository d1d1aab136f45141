#pragma once

// Measures a machine's oscillator against those of the servers that it asks. It compares raw
// counters, so steering has no effect on it.
//
// Two sound oscillators may differ by twice the bound, so a smaller difference doesn't show which
// is off. The machine is therefore out of bound only if
//
//  - it is over twice the bound from two servers of one site, of which one is sound; or
//  - it is over the bound from its own wall clock, which finds most of those servers sound, and the
//    same way from one of them. A wall clock that nothing corrects runs with the oscillator, and so
//    accuses nobody.
//
// See journal/measuring-oscillators.md.

#include <array>
#include <optional>
#include <vector>

#include "common/time/link.h"
#include "protocol/cluster/oscillator_rate.h"
#include "protocol/cluster/roster.h"

namespace sc {

// The counter against one other clock. Time is cut into legs, and the exchanges at a leg's ends
// bound its mean rate whatever the network did. A rate shows between any two exchanges, and a jump
// of either clock only between two. So a leg begins again wherever the rate up to an exchange
// contradicts the rate after it. The result covers the last two legs, in case one still has a jump.
class RateTrack {
 public:
  // True if that ends a leg.
  bool add(const Link& exchange);
  PpmRange rate() const;
  // To within a second.
  LocalTime heard() const { return batch_began_; }

 private:
  bool has_jumped(const Link& exchange);
  bool end_leg_at(const Link& mark);

  std::optional<Link> start_;     // of the running leg
  std::optional<Link> quickest_;  // of the running batch of exchanges
  Link last_;
  PpmRange last_rate_;  // from the exchange before that
  LocalTime batch_began_;
  Duration due_{};  // the length at which the running leg ends
  std::array<PpmRange, 2> legs_;
};

class RateGauge {
 public:
  // `bound_ppm` is the era's `oscillator_ppm`, or 0 if there is none.
  void add(SiteId site, ServerId server, const Link& exchange, uint32_t bound_ppm);
  // The two clocks, as they were read together. It also lets silent servers be forgotten.
  void add_wall(LocalTime ticks, Duration wall);

  const OscillatorRate& rate() const { return rate_; }
  HostRate rate_for(ServerId server) const;

 private:
  struct Server {
    SiteId site = 0;
    ServerId id = 0;
    RateTrack track;
  };

  void sum_up(LocalTime now);

  std::vector<Server> servers_;
  RateTrack wall_;
  OscillatorRate rate_;
  uint32_t bound_ppm_ = 0;
};

}  // namespace sc
