#pragma once

#include <optional>

#include "agent/report.h"
#include "sync/messages.h"

namespace sc {

// What a host knows of one server.
struct Source {
  ListedServer server;
  uint64_t nonce = 0;  // of the request that awaits its reply; 0: none does
  LocalTime sent;
  LocalTime heard;                 // the last reply's arrival
  Instant replied;                 // and its departure, on the server's oscillator
  std::optional<Estimate> sample;  // from the last reply that gave time
  PackedParts parts;               // of the server's own span, in that reply
  Duration round_trip{};           // of that exchange, without the server's queue
  // Bounds on the server's counter less the host's as of `sample`, from all exchanges so far.
  Duration least_lead{};
  Duration most_lead{};
  uint32_t pace_us = 0;
  Verdict verdict = Verdict::unasked;

  // In this round only.
  bool asked = false;
  bool fresh = false;     // `sample` is new, and not crossed
  bool slow = false;      // it took longer than the host was willing to wait
  bool rebooted = false;  // it replied from a new oscillator, and may need this host's echo
  int8_t shifted = 0;     // its counter left those bounds: 1 ahead, -1 behind

  // Gave time in this round, and was not outvoted.
  bool good() const { return fresh && verdict != Verdict::disagrees; }
};

}  // namespace sc
