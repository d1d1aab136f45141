#pragma once

// The period between rounds that one thread of a server asks of its hosts. It is the slower of two.
//
// One keeps the thread from being busier than it should be. The other is congestion control for
// the queues that the thread can't see: those of switches, hypervisors and the kernel, ahead of a
// packet's stamp. Delay in them widens every span, and one host can't tell it from the path's own
// jitter. So each request reports a round trip, and the median of hundreds is the signal.
//
// A pace costs only drift, so nothing that makes a span right depends on it.

#include <algorithm>
#include <array>
#include <cstddef>

#include "time/units.h"

namespace sc {

class Pacer {
 public:
  // A flood may be what keeps the thread busy, and must not slow hosts by more.
  static constexpr Duration kSlowestForThread = 1s;

  // A host of the server's own site reports its last round trip, less the server's queue.
  void on_round_trip(Duration round_trip) { round_trips_[reports_++ % kWindow] = round_trip; }
  // So many more requests were answered by the kernel, which reads no reports.
  void on_unread(size_t requests) { unread_ += requests; }
  // The thread worked for the share `busy` of the last `over`. Hosts' own period is `usual`.
  void on_load(double busy, Duration over, Duration usual);
  // 0 while there is room.
  Duration pace() const { return std::max(for_thread_, for_network_); }

 private:
  // The median of so many varies by a few percent, even on a path that is all jitter.
  static constexpr size_t kWindow = 512;
  // No site can keep the promised width if its own round trips are longer, so until shorter ones
  // have been seen, more than this is taken for a queue.
  static constexpr Duration kLongestLocalTrip = 3ms;

  void follow_network(Duration median, double rate, Duration usual);

  Duration for_thread_{};
  Duration for_network_{};
  std::array<Duration, kWindow> round_trips_{};
  size_t reports_ = 0;
  size_t unread_ = 0;
  Duration gathered_for_{};
  Duration unloaded_ = kLongestLocalTrip;  // the median with the queues empty
  double capacity_ = 0;                    // reports a second at which queues last built up
  Duration longest_{};                     // and the median then
  Duration queued_for_{};                  // without a break
  Duration settling_{};                    // until the reports show what the last slowdown did
};

}  // namespace sc
