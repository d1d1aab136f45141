#pragma once

// What one thread of a server tells its hosts about when to ask: the aim, and the pace.
//
// The aim is the mean of what hosts report; see agent/aim.h. The pace is the period in which they
// may send two requests on average, where that must be longer than their poll. It keeps the thread
// from being busier than it should be, and drains the queues that the thread can't see: those of
// switches, hypervisors and the kernel, ahead of a packet's stamp.
//
// Both cost only drift, so nothing that makes a span right depends on them.

#include <algorithm>
#include <array>
#include <cstddef>

#include "common/time/units.h"

namespace sc {

class Pacer {
 public:
  // A flood may be what keeps the thread busy, and must not slow hosts by more.
  static constexpr Duration kSlowestForThread = 1s;

  // A host of the server's own site reports its aim, and its last round trip less the server's
  // queue. Either may be 0 for none.
  void on_report(Duration aim, Duration round_trip);
  // The thread worked for the share `busy` of the last `over`. Hosts' own period is `usual`.
  void on_load(double busy, Duration over, Duration usual);
  // 0 while there is room.
  Duration pace() const { return std::max(for_thread_, for_network_); }
  // 0 if no host has lately reported one.
  Duration aim() const { return aim_; }

 private:
  // A quantile of so many varies by a few percent, even on a path that is all jitter.
  static constexpr size_t kWindow = 256;
  // No site can keep the promised width if its own round trips are longer, so until shorter ones
  // have been seen, more than this is taken for a queue.
  static constexpr Duration kLongestLocalTrip = 1500us;

  void follow_network(Duration round_trip, double rate, Duration over, Duration usual);

  Duration for_thread_{};
  Duration for_network_{};
  Duration aim_{};
  Duration aim_age_{};
  Duration aims_{};  // the sum of those reported since
  size_t aims_count_ = 0;
  std::array<Duration, kWindow> round_trips_{};
  size_t reports_ = 0;
  Duration gathered_for_{};
  Duration calm_for_ = 1h;                 // since the queues last overflowed
  Duration quickest_{};                    // the pace that keeps them from it
  Duration longest_{};                     // round trip, since hosts were slowed
  double highest_rate_ = 0;                // of reports, likewise
  Duration unloaded_ = kLongestLocalTrip;  // the round trip with the queues empty
};

}  // namespace sc
