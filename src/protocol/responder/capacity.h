#pragma once

// Finds how many requests a second the network carries to one thread of a server and back.
//
// A server can't see the queues and limits of switches, hypervisors and clouds, but its hosts can.
// It judges their reports in trials of two periods. If a trial finds a standing queue or lost
// packets, then what got through is the capacity. If half of that load does no better, the trouble
// is the path's own, and the finding is taken back.

#include <algorithm>
#include <array>
#include <cstddef>
#include <limits>
#include <optional>

#include "common/time/units.h"

namespace sc {

class Capacity {
 public:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  // A host of the server's own site tells of an exchange that it began `age` ago: its round trip
  // less the server's queue, or nothing if no reply came.
  void on_report(Duration age, std::optional<Duration> round_trip);
  // So many requests a second arrived in the last `over`, while hosts were to ask once a `period`.
  // A thread that was `saturated` lost requests itself.
  void on_load(double rate, bool saturated, Duration over, Duration period);

  double requests_per_s() const { return capacity_; }

 private:
  // A quartile of so many varies by a few percent, even on a path that is all jitter.
  static constexpr size_t kSample = 256;

  struct Quality {
    Duration round_trip{};
    double loss = 0;
  };
  // A stretch of time, and what hosts have reported of it.
  struct Spell {
    Duration length{};
    double requests = 0;
    uint32_t answered = 0;
    uint32_t lost = 0;

    double rate() const { return requests * 1s / std::max(length, 1ns); }
    double loss() const { return lost / std::max(1.0 * lost + answered, 1.0); }
  };
  // The first of a run of bad trials.
  struct Onset {
    Quality quality;
    double capacity = kUnknown;  // these two before it
    int strikes = 0;
    double highest_rate = 0;  // these two of the whole run
    double most_carried = 0;
  };

  Quality measured();
  double most_carried() const;
  bool delays(const Quality& seen) const;
  bool drops(const Quality& seen) const;
  void on_congestion(const Quality& seen);
  void on_calm(const Quality& seen, Duration period);

  double capacity_ = kUnknown;
  int strikes_ = 0;           // bad trials that it rests on
  double calm_rate_ = 0;      // in the last good trial
  Duration since_cut_{};      // older exchanges met another load
  Quality unloaded_{1500us};  // no site with longer round trips can keep the promised width
  Spell trial_;
  std::array<Spell, 64> moments_{};              // one for each `on_load`, the latest first
  std::array<Duration, kSample> round_trips_{};  // the trial's latest
  std::optional<Onset> onset_;
};

}  // namespace sc
