#pragma once

// What messages between two oscillators prove about them: none arrives before it left.

#include "cluster/roster.h"
#include "steering/slip.h"
#include "time/rates.h"

namespace sc {

// Readings that differ by less than this prove nothing: it covers rounding and skew between CPUs.
inline constexpr Duration kContradictionTolerance = 200ns;

// Counters from other servers stay within 18 years of zero, so that sums of a few can't overflow.
inline bool plausible(LocalTime ticks) {
  return std::chrono::abs(ticks.time_since_epoch()) < kLargestDuration / 8;
}

// One message, on its sender's and its receiver's counters.
struct Crossing {
  LocalTime sent;
  LocalTime received;

  // A lower bound on the real time from an instant of the sender to one of the receiver.
  Duration least_gap(LocalTime on_sender, LocalTime on_receiver, const Rates& rates) const {
    return rates.real_per_tick.least(sent - on_sender) +
           rates.real_per_tick.least(on_receiver - received);
  }

  void fields(auto& visit) { visit(sent, received); }
  bool valid() const { return plausible(sent) && plausible(received); }
};

// The most telling message in each direction between this node's oscillator and a peer's.
struct Link {
  OscillatorId peer = 0;
  SiteId site = 0;  // the peer's
  Crossing out;
  Crossing back;
  Slip slip;  // the peer's, as far as the messages have been charged with it

  // An upper bound on the two messages' time in flight.
  Duration round_trip(const Rates& rates) const;
  // True if no two oscillators within the drift bound can have produced both.
  bool contradicts(const Link& other, const Rates& rates) const;
  // Keeps the better message of each direction.
  void absorb(const Link& other, const Rates& rates);

  // Weakens what the messages say of later instants, since this node's counter slipped by `more`.
  void charge_own(const Slip& more);
  // The same for the peer's counter, whose slip now stands at `total`.
  void charge_peer(const Slip& total);

  void fields(auto& visit) { visit(peer, site, out, back, slip); }
};

}  // namespace sc
