#pragma once

// What a host has caught its own clocks at, and which of its reads are therefore in doubt.

#include <algorithm>
#include <optional>
#include <span>

#include "protocol/agent/report.h"
#include "protocol/agent/samples.h"

namespace sc {

// If a server's shift in this round matches another's: when the host's counter last kept step.
std::optional<LocalTime> own_shift(std::span<Source> sources, const Ballot& ballot);

// A window is kept in each scope's own time, since no fixed distance holds between two scopes.
class OwnClock {
 public:
  using Since = PerScope<std::optional<ClusterTime>>;

  // The latest window. It only grows until it has an end and a later sync has passed that, so
  // whoever looks after each round sees every window whole.
  Doubt doubt(Scope scope = Scope::cluster) const;
  bool jumped() const { return jumped_; }  // in this round
  // It was lately caught and may not be done, so spans yield to any news.
  bool on_probation() const { return probation_ > 0; }
  // The latest window was found when the span had long been right again, so readers keep theirs.
  bool freeze_covered() const { return freeze_covered_; }
  LocalTime synced() const { return synced_; }  // the last time before this round

  // Takes over a window that has no end yet.
  void resume(Scope scope, const Doubt& open) {
    windows_[scope].doubt = open;
    windows_[scope].open = true;
  }
  // `counts` is false for a round that follows the last too closely to shorten the probation.
  // `tested` are the lower edges as of the last test of the spans.
  void begin_round(const HeldSpans& held, const Since& tested, bool counts);
  // The host is now in another scope of this kind, or in none (0). It keeps the window until it is
  // in another, since it may yet find a jump and come back.
  void move(Scope scope, ScopeId from, ScopeId to);
  void change_oscillator() { synced_ = LocalTime{-kLargestTicks}; }
  // Opens a doubtful window. It begins at the last test, or at `since` if that is earlier.
  void admit_jump(Duration jump, const Since& since, AgentCounts& counts);
  // The same for a freeze that a step of the wall clock has covered. The span has been right since
  // that step, so there is no probation, in which any wider answer would replace it.
  void admit_covered_freeze(Duration jump, const Since& since, AgentCounts& counts);
  // Programs may have read this, so the open window ends no sooner.
  void doubt_up_to(Scope scope, ClusterTime read) {
    windows_[scope].least_until = std::max(windows_[scope].least_until, read);
  }
  // The jump that opened the windows may instead have been back, by so much.
  void allow_for_lag(Duration lag) {
    for (Window& window : windows_.all) {
      if (window.open) window.doubt.opposite = std::min(window.doubt.opposite, -lag);
    }
  }
  // A span has had to yield, so the window goes on.
  void prolong_doubt();
  // The window has an end in each scope in which the host has a span again.
  void close_doubt(const HeldSpans& held);

 private:
  struct Window {
    Doubt doubt;
    // Before this, the clocks were sound as far as servers can tell. None until a round has begun
    // with a span.
    std::optional<ClusterTime> confirmed;
    ClusterTime least_until;
    ScopeId left = 0;  // the scope that this is of, if the host has ever left it
    bool open = false;
    bool had_span = false;  // or else no program has read in this scope

    void admit_jump(Duration jump);
  };

  PerScope<Window> windows_;
  LocalTime synced_{-kLargestTicks};
  uint8_t probation_ = 0;  // rounds
  bool jumped_ = false;
  bool freeze_covered_ = false;
};

}  // namespace sc
