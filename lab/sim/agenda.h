#pragma once

// Simulated time, and what is due when.

#include <memory>
#include <utility>

#include "sim/lane_pool.h"

namespace sc::lab {

// With one lane, actors wake in order of time, and within one instant in the order of asking.
//
// Otherwise each site has a lane too, and the two kinds take turns. The sites play side by side up
// to the common lane's next entry. Then they stand still while the common lane catches up, so it
// may touch any machine. The run is the same on any number of threads.
class Agenda {
 public:
  // With an empty `lookahead` it has one lane.
  explicit Agenda(Lookahead lookahead = {}, size_t threads = 1);

  size_t lanes() const { return lanes_.size(); }
  bool parallel() const { return pool_ != nullptr; }
  LaneIndex lane_of_site(uint32_t site) const { return parallel() ? site + 1 : kCommonLane; }

  RealTime now() const { return lanes_[Lane::playing()].now(); }

  // A site's lane may name no actor of another lane.
  void after(Duration delay, Actor& actor, uint32_t reason = 0, uint32_t detail = 0);
  // Between two sites, `delay` is at least their lookahead. What the common lane posts while it
  // catches up is put off until the time at which the sites stand.
  void post(LaneIndex lane, Duration delay, Errand errand);
  // Calls it at this instant of that lane's time, which is at once in the caller's own lane.
  template <class Call>
  void call_in(LaneIndex lane, Call call) {
    lane == Lane::playing() ? call() : post(lane, 0ns, std::move(call));
  }

  // The common lane's thread calls it once, when the sites next play. It may plan nothing.
  void while_sites_play(std::function<void()> chore) { chore_ = std::move(chore); }

  // Plays through the common lane's next entry. There must be one.
  void step();

 private:
  std::vector<Lane> lanes_;
  std::unique_ptr<LanePool> pool_;
  std::function<void()> chore_;
};

}  // namespace sc::lab
