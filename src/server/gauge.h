#pragma once

// Measures this server's slip against the peers in its site.
//
// Peers can prove a counter wrong only once it has parted from theirs by more than sound ones may,
// and then by a round trip. Whatever stays below that is charged here instead, by widening.

#include <optional>
#include <vector>

#include "server/lead.h"
#include "server/unseen.h"

namespace sc {

class Gauge {
 public:
  // Takes an exchange with a site peer that is asked every `period`, and returns the slip that it
  // adds. Nothing, if the total would no longer fit.
  std::optional<Slip> add(const Link& exchange, Duration period, const Rates& rates);
  // Time has been taken on trust up to here, for want of peers. One that returns doesn't reopen it.
  void waive(LocalTime until, Duration period);

  const Slip& slip() const { return slip_; }
  // What it may have lacked at the newest exchanges, beyond the margin of a read.
  Slip unsure() const;
  // Adds what the slip may lack at `now`.
  Unseen completed(Unseen unseen, LocalTime now, const Rates& rates) const;
  // By how much the newest exchange with a peer moved further than two sound counters can.
  Movement leap(OscillatorId peer) const;

  void fields(auto& visit) { visit(leads_, slip_, complete_, uncharged_, owed_, allowance_); }

 private:
  std::optional<Movement> least_of_judges(LocalTime from, Movement (Lead::*measure)() const) const;
  Movement seconded_leap(LocalTime from) const;
  Movement due(LocalTime from, const Movement& leapt) const;
  void take_stock(LocalTime from, Duration parted, const Slip& charged);
  void forgive(Duration same_round);

  std::vector<Lead> leads_;
  Slip slip_;
  std::optional<LocalTime> complete_;  // up to when the slip is known, once it has been measured
  Movement uncharged_;                 // the most that it lacked then, by the newest exchanges
  Movement owed_;         // the same by all exchanges, which leaves out most of the jitter
  Duration allowance_{};  // how much may be charged besides leaps
};

}  // namespace sc
