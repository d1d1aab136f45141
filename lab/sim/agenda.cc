#include "sim/agenda.h"

#include <algorithm>

#include "common/base/check.h"

namespace sc::lab {

Agenda::Agenda(Lookahead lookahead, size_t threads) {
  for (LaneIndex lane = 0; lane <= lookahead.size(); ++lane) lanes_.emplace_back(lane);
  if (!lookahead.empty()) pool_ = std::make_unique<LanePool>(lanes_, std::move(lookahead), threads);
}

void Agenda::after(Duration delay, Actor& actor, uint32_t reason, uint32_t detail) {
  const LaneIndex from = Lane::playing();
  const LaneIndex to = actor.own_lane.value_or(from);
  check(to == from || from == kCommonLane, "sites reach other lanes only by letters");
  lanes_[to].plan(now() + delay, lanes_[from].next_serial(), actor, reason, detail);
}

void Agenda::post(LaneIndex lane, Duration delay, Errand errand) {
  Lane& from = lanes_[Lane::playing()];
  Letter letter{
      .to = lane, .due = now() + delay, .serial = from.next_serial(), .errand = std::move(errand)};
  if (Lane::playing() != kCommonLane && Lane::playing() != lane) {
    from.outgoing.push_back(std::move(letter));
    return;
  }
  letter.due = std::max(letter.due, lanes_[lane].now());
  lanes_[lane].deliver(std::move(letter));
}

void Agenda::step() {
  Lane& common = lanes_[kCommonLane];
  if (pool_) {
    const RealTime pause = common.next_due();
    if (pause > common.now()) pool_->play_until(pause, std::exchange(chore_, nullptr));
    common.play_until(pause);
  }
  common.wake_next();
}

}  // namespace sc::lab
