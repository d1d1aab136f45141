#pragma once

#include <optional>

#include "agent/counter_watch.h"
#include "agent/report.h"
#include "sync/messages.h"
#include "time/oscillator.h"

namespace sc {

// What a host knows of one server.
struct Source {
  ListedServer server;
  uint64_t nonce = 0;  // of the request that awaits its reply; 0: none does
  LocalTime sent;
  LocalTime heard;                       // the last reply's arrival
  Instant replied;                       // and its departure, on the server's oscillator
  std::optional<Estimate> sample;        // from the last reply that gave time
  PerScope<ScopeAnswer> times;           // in that reply
  LocalTime introduced{-kLargestTicks};  // when it was last sent the host's card
  Duration round_trip{};                 // of that exchange, without the server's queue
  Duration least_round_trip{};           // of late
  Duration lateness{};                   // what delays beyond that added to the width of `sample`
  CounterWatch watch;                    // as of `sample`
  uint32_t pace_us = 0;
  Verdict verdict = Verdict::unasked;

  // In this round only.
  bool asked = false;
  bool fresh = false;     // `sample` is new, and not crossed
  bool slow = false;      // it took longer than the host was willing to wait
  bool rebooted = false;  // it replied from a new oscillator, and may need this host's echo
  bool shifted = false;   // `watch` found a shift

  // Gave time in this round, and was not outvoted.
  bool good() const { return fresh && verdict != Verdict::disagrees; }
};

}  // namespace sc
