#pragma once

// Dates the steerer's report of who answers it, by this server's own clock. No other clock is
// trusted, and any packet may have been held up, so it goes by cause and effect:
//
// - A heartbeat that tells of this server's answer to an earlier one left after that had come here.
// - The members that have answered that heartbeat did so later still.

#include <deque>
#include <optional>

#include "common/time/units.h"
#include "protocol/quorum/roll.h"

namespace sc {

class RollCall {
 public:
  // Call it at every event, with a `now` from before anything that the event sends. `counted`: this
  // server is among those that have answered.
  void note(const std::optional<quorum::Roll>& roll, bool steers, bool counted, const Instant& now);
  // All that the last roll counts have answered since. Nothing if that can't be told yet.
  std::optional<LocalTime> answered_since() const { return since_; }

 private:
  struct Beat {
    uint64_t number = 0;
    LocalTime seen;
    std::optional<LocalTime> sent_after;
  };

  std::deque<Beat> beats_;  // from the last that all have answered
  Epoch epoch_ = 0;
  OscillatorId oscillator_ = 0;
  std::optional<LocalTime> since_;
};

}  // namespace sc
