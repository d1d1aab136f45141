#pragma once

// Which forward steps of the wall clock each span has yet to be tested against.
//
// A step may make up for a freeze in which the counter stood still, and then the upper edges are
// too low by as much. Nearly always it means nothing, so a host that is syncing gets a grace in
// which answers can tell. After that readers raise the edge, and at the next answer the agent does.

#include <algorithm>
#include <optional>

#include "sync/wall_step.h"
#include "time/last_sync.h"
#include "time/scope.h"

namespace sc {

class WallSteps {
 public:
  // `sum` is that of all steps against the counter so far.
  void observe(Duration sum) {
    if (!sum_) tested_.all.fill(at_round_ = sum);
    sum_ = sum;
  }
  std::optional<LastSync> last_sync() const {
    return sum_ ? std::optional{LastSync{tested_.cluster(), due_}} : std::nullopt;
  }
  Duration untested(Scope scope = Scope::cluster) const {
    return std::clamp<Duration>(sum_.value_or(0ns) - tested_[scope], 0ns, WallStep::kMost);
  }
  bool overdue(LocalTime now) const { return now > due_; }

  // A round's answers test only the steps that came before its requests.
  void begin_round() { at_round_ = sum_.value_or(0ns); }
  Duration testable(Scope scope) const {
    return std::clamp(at_round_ - tested_[scope], 0ns, untested(scope));
  }
  void pass(Scope scope) { tested_[scope] = at_round_; }
  // The round that `began` then gave time. If it left nothing untested, the grace starts again: a
  // poll until the next round, the silence of servers whose wall clocks stepped too, and a poll.
  // A step that readers already cover stays covered.
  void note_sync(LocalTime began, LocalTime now, Duration poll) {
    for (Duration& tested : tested_.all) tested = std::min(tested, at_round_);
    if (std::ranges::min(tested_.all) == at_round_ && !(overdue(now) && untested() > 0ns))
      due_ = began + 2 * poll + std::max(poll, WallStep::kSilentUntil);
  }
  void move_counter(Duration by) { due_ += by; }

 private:
  std::optional<Duration> sum_;
  Duration at_round_{};
  PerScope<Duration> tested_;
  LocalTime due_{-kLargestTicks};  // no grace at first, since readers give none without an agent
};

}  // namespace sc
