#pragma once

// How far a host's upper edges may be too low, going by forward steps of its wall clock.
//
// A step may make up for a freeze in which the counter stood still. Nearly always it means nothing,
// so a host that is syncing gets a grace in which answers can tell. After that, readers add what is
// still untested to the upper edge.

#include <algorithm>
#include <optional>

#include "sync/wall_step.h"
#include "time/last_sync.h"

namespace sc {

class WallSteps {
 public:
  // `sum` is that of all steps against the counter so far.
  void observe(Duration sum) {
    if (!sync_) resume(sum);
    sum_ = sum;
  }
  // With no grace, since readers give none while there is no agent.
  void resume(Duration tested) {
    sync_ = {tested, LocalTime{-kLargestTicks}};
    sum_ = at_round_ = tested;
  }
  const std::optional<LastSync>& last_sync() const { return sync_; }

  Duration untested() const {
    return sync_ ? std::clamp<Duration>(sum_ - sync_->wall_steps, 0ns, WallStep::kMost) : 0ns;
  }
  bool overdue(LocalTime now) const { return sync_ && now > sync_->next_due; }

  // A round's answers test only the steps that came before its requests.
  void begin_round() { at_round_ = sum_; }
  // They show that no upper edge is too low by more than `most`.
  void bound(Duration most) {
    if (sync_) sync_->wall_steps = std::max(sync_->wall_steps, at_round_ - most);
  }
  // The round gave time. If it left nothing untested, the grace starts again: one poll until the
  // next round, the silence of servers whose wall clocks stepped too, and one more poll.
  void note_sync(LocalTime now, Duration poll) {
    if (sync_ && sync_->wall_steps >= at_round_)
      sync_ = {at_round_, now + 2 * poll + std::max(poll, WallStep::kSilence)};
  }
  // The counter was replaced by one that reads so much more.
  void move_counter(Duration by) {
    if (sync_) sync_->next_due += by;
  }

 private:
  std::optional<LastSync> sync_;  // absent until the first `observe`
  Duration sum_{};
  Duration at_round_{};
};

}  // namespace sc
