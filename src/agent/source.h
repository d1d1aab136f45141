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
  uint32_t pace_us = 0;
  Verdict verdict = Verdict::unasked;

  // In this round only.
  bool asked = false;
  bool fresh = false;     // `sample` is new, and not crossed
  bool slow = false;      // it took longer than the host was willing to wait
  bool rebooted = false;  // it replied from a new oscillator, and may need this host's echo
  int8_t shifted = 0;     // its time moved against the host's counter: 1 ahead, -1 behind

  // Gave time in this round, and was not outvoted.
  bool good() const { return fresh && verdict != Verdict::disagrees; }
  // Without the time that the server held the request.
  Duration round_trip(Duration floor) const {
    if (!sample) return {};
    return 2 * std::max(sample->span.half_width() - parts.unpacked().total() + floor, 0ns);
  }
};

}  // namespace sc
