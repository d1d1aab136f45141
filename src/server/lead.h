#pragma once

// This server's counter less one site peer's, and how that has moved.
//
// A message's delay has a least value that seldom changes, and jitter only adds to it. So a
// direction that looks faster than that shows a movement far smaller than the round trip. If the
// route changed instead, the movement is false, and costs only width.

#include <algorithm>

#include "steering/link.h"

namespace sc {

// Of this server's counter against a peer's. A negative one is room to spare.
struct Movement {
  Duration ahead{};
  Duration behind{};

  void fields(auto& visit) { visit(ahead, behind); }
};

class Lead {
 public:
  Lead() = default;
  explicit Lead(const Link& exchange);
  // The exchange must be newer than the last.
  void add(const Link& exchange, const Rates& rates);
  // The server has widened by this much, which no longer counts as movement.
  void charge(const Slip& more);
  // Other peers have shown that the counter may be off by this much already.
  void inherit(const Movement& uncharged);
  // Another peer has shown that the counter is off by no more than `limit`.
  void forgive_beyond(const Movement& limit);

  OscillatorId peer() const { return peer_; }
  LocalTime asked() const { return asked_; }
  uint8_t exchanges() const { return exchanges_; }  // the count stops at 16

  Duration fastest() const { return fastest_; }
  Duration jitter() const { return std::max(usual_ - fastest_, 0ns); }

  // From whichever earlier exchange makes it largest: what jitter has let through, and the most.
  Movement moved() const;
  Movement at_most() const;
  // In the newest exchange, beyond what sound counters may part.
  Movement leapt() const;

  void fields(auto& visit) {
    visit(peer_, asked_, exchanges_, fastest_, usual_, newest_, shown_, in_step_, sound_);
  }

 private:
  struct Bounds {
    Duration least{};
    Duration most{};

    void fields(auto& visit) { visit(least, most); }
  };

  static Bounds bounds_of(const Link& exchange);
  Duration least_round_trip() const;

  OscillatorId peer_ = 0;
  LocalTime asked_;
  uint8_t exchanges_ = 0;
  Duration fastest_{};  // round trips
  Duration usual_{};
  Bounds newest_;
  // Each moved in by the least round trip. They stay until an exchange shows that they must move,
  // so that jitter hides less.
  Bounds shown_;
  Bounds in_step_;  // from all exchanges, if the counters kept step but for the slip charged
  Bounds sound_;    // the same, if they parted as fast as sound ones may
};

}  // namespace sc
