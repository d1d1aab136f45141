#pragma once

// Finds how many requests a second the network carries to one thread of a server and back.
//
// A server can't see the queues and limits of switches, hypervisors and clouds, but its hosts can.
// It judges their reports in trials of two periods. If a trial finds trouble, which is a standing
// queue or lost packets, the server cuts the capacity to what got through, and so slows its hosts.
// Trouble may have other causes than the load, so a cut is an experiment:
//
// - If the trouble also comes at a much lower load, the cut is taken back, and trouble of that size
//   brings no other cut for a while.
// - If it stops, and was severe, and had come with a load that was never carried well, the cut is
//   kept.
// - Otherwise the load is soon let back up. The cut is kept if the trouble keeps returning with it.
//
// A capacity that is kept rises if more gets through, or slowly while more load adds no queue.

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
  // Other servers have found this capacity. It stands for a kept one, unless there is one already.
  void assume(double requests_per_s);

  double requests_per_s() const { return capacity_; }
  // The same, without a cut that is still an experiment.
  double settled() const { return cut_ ? cut_->earlier_capacity : capacity_; }

 private:
  // A quartile of so many varies by a few percent, even on a path that is all jitter.
  static constexpr size_t kSample = 256;

  struct Quality {
    Duration round_trip{};
    double loss = 0;

    Quality worst(const Quality& other) const {
      return {std::max(round_trip, other.round_trip), std::max(loss, other.loss)};
    }
  };
  // A stretch of time, and what hosts have reported of it.
  struct Spell {
    Duration length{};
    double requests = 0;
    uint32_t answered = 0;
    uint32_t lost = 0;

    double rate() const { return requests * 1s / std::max(length, 1ns); }
    double loss() const { return lost / std::max(1.0 * lost + answered, 1.0); }
    size_t reports() const { return size_t{answered} + lost; }
  };
  struct Sample : Spell {
    std::array<Duration, kSample> round_trips{};  // the latest

    void add(std::optional<Duration> round_trip);
    Quality quality();
  };
  // Trouble, and the requests a second that got through meanwhile.
  struct Trouble {
    Quality quality;
    double carried = 0;  // in the best moment
    double load = 0;     // on average
  };
  // One that is neither kept nor taken back yet.
  struct Cut {
    double earlier_capacity = kUnknown;
    Trouble cause;
    int strikes = 0;    // how often the trouble has come
    bool cured = true;  // the last trial found none
  };

  double most_carried() const;
  double load_around(size_t moment) const;
  Quality tolerated() const;
  void on_trouble(const Quality& seen, const Quality& limit);
  void on_calm(const Quality& seen);
  void learn_the_path(const Quality& seen);

  double capacity_ = kUnknown;
  double kept_ = kUnknown;  // what `capacity_` has slowly risen from
  std::optional<Cut> cut_;
  Duration since_cut_{};                // older exchanges met another load
  std::array<double, 3> calm_rates_{};  // of the last trials, the latest first; 0 if in trouble
  double proven_rate_ = 0;              // the highest that has lasted through so many
  Quality usual_{1500us};  // no site with longer round trips can keep the promised width
  Trouble excused_;        // since a cut did not cure it
  Duration excusable_{};   // the round trip that the experiment showed
  Sample trial_;
  Sample quiet_;                     // its exchanges that met much less load than `cut_` blames
  std::array<Spell, 64> moments_{};  // one for each `on_load`, the latest first
};

}  // namespace sc
