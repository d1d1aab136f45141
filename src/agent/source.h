#pragma once

#include <memory>
#include <optional>

#include "agent/counter_watch.h"
#include "sync/messages.h"
#include "sync/verdict.h"

namespace sc {

// What one answer, or the second best of several, says in one scope.
struct ScopeNews {
  std::optional<Estimate> time;
  Duration prompt{};  // the half-width that it would have had, had no packet been late
  PackedParts parts;  // of the server's own span
};
using News = PerScope<ScopeNews>;

// What a server's exchanges have shown. Only the few servers in use have one.
struct Samples {
  News last;
  Duration round_trip{};  // without the server's queue
  Path path;
  CounterWatch watch;
};

// What a host knows of one server.
struct Source {
  ListedServer server;
  uint64_t nonce = 0;  // of the request that awaits its reply; 0: none does
  LocalTime sent;
  LocalTime heard;                  // the last reply's arrival
  Instant replied;                  // and its departure, on the server's oscillator
  std::optional<LocalTime> carded;  // when it was last sent the host's card
  std::unique_ptr<Samples> samples;
  uint32_t pace_us = 0;
  uint8_t misses = 0;  // rounds in a row, of those that asked it, in which it was not good
  Verdict verdict = Verdict::unasked;
  bool accompanied = false;
  bool troubled = false;  // it has an outage or was refused, and may need what this host knows

  // In this round only.
  bool asked = false;
  bool visited = false;   // asked, but the round doesn't wait for it
  bool fresh = false;     // `samples` has news
  bool slow = false;      // it took longer than the host was willing to wait
  bool rebooted = false;  // it replied from a new oscillator, and may need this host's echo
  bool slipped = false;   // its news and its last are further apart than late packets explain
  bool shifted = false;   // its watch found a shift

  // Gave time in this round, and was not outvoted.
  bool good() const { return fresh && verdict != Verdict::disagrees; }
};

}  // namespace sc
