#pragma once

// What messages between two oscillators prove about them: none arrives before it left.

#include "common/time/floor.h"
#include "common/time/rates.h"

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
  Crossing out;
  Crossing back;

  // An upper bound on the two messages' time in flight.
  Duration round_trip(const Rates& rates) const;
  // Whether the two took less than a least one-way delay allows.
  bool beats(Duration floor, const Rates& rates) const {
    return floor > 0ns && beats_floor(round_trip(rates), floor, kContradictionTolerance);
  }
  // True if no two oscillators within the drift bound can have produced both.
  bool contradicts(const Link& other, const Rates& rates) const;
  // Keeps the better message of each direction.
  void absorb(const Link& other, const Rates& rates);

  void fields(auto& visit) { visit(peer, out, back); }
};

}  // namespace sc
