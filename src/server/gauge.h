#pragma once

// Measures this server's slip against the peers in its site.
//
// Peers can prove a counter wrong only once it has parted from theirs by more than sound ones may,
// and then by a round trip. Whatever stays below that is charged here instead, by widening.
//
// A message's delay has a least value that seldom changes, and jitter only adds to it. So a
// direction that looks faster than that shows a movement far smaller than the round trip. If the
// route changed instead, the server has widened for nothing.

#include <optional>
#include <vector>

#include "steering/link.h"

namespace sc {

// Of this server's counter against a peer's. A negative one is room to spare.
struct Movement {
  Duration ahead{};
  Duration behind{};
};

class Gauge {
 public:
  // Takes an exchange with a site peer that is asked every `period`, and returns the slip that it
  // adds. Nothing, if the total would no longer fit.
  std::optional<Slip> add(const Link& exchange, Duration least_round_trip, Duration period,
                          const Rates& rates);

  const Slip& slip() const { return slip_; }
  // Up to when the slip is known, once it has been measured at all.
  const std::optional<LocalTime>& complete() const { return complete_; }
  // The most that jitter can have hidden from the slip until then.
  Duration hidden() const { return hidden_; }
  // By how much the newest exchange with a peer moved further than two sound counters can.
  Movement leap(OscillatorId peer) const;

  void fields(auto& visit) { visit(peers_, slip_, complete_, hidden_); }

 private:
  // Bounds on this counter less the peer's.
  struct Lead {
    Duration least{};
    Duration most{};

    void fields(auto& visit) { visit(least, most); }
  };
  struct Peer {
    OscillatorId oscillator = 0;
    LocalTime asked;  // in the newest exchange
    Duration least_round_trip{};
    uint8_t exchanges = 0;  // up to the number that makes it a judge
    Lead newest;
    Lead shown;    // each bound moves only when an exchange shows that it has, so jitter hides less
    Lead in_step;  // from all exchanges, if the counters kept step but for the slip charged
    Lead sound;    // the same, if they parted as fast as sound ones may

    void add(const Lead& lead, Duration parted);
    bool judges(LocalTime from) const;
    Movement between(const Lead& before, const Lead& after) const;
    Movement moved() const { return between(in_step, shown); }
    Movement at_most() const {
      return {std::max(newest.most - in_step.most, 0ns),
              std::max(in_step.least - newest.least, 0ns)};
    }
    Movement leapt() const { return between(sound, newest); }
    void fields(auto& visit) {
      visit(oscillator, asked, least_round_trip, exchanges, newest, shown, in_step, sound);
    }
  };

  std::optional<Movement> least_of_judges(LocalTime from, Movement (Peer::*measure)() const) const;
  Movement seconded_leap(LocalTime from) const;
  void forgive(Duration same_round);

  std::vector<Peer> peers_;
  Slip slip_;
  std::optional<LocalTime> complete_;
  Duration hidden_{};
};

}  // namespace sc
