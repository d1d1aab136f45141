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

class OwnClock {
 public:
  // The latest window. It only grows until it has an end and a later sync has passed that, so
  // whoever looks after each round sees every window whole.
  const Doubt& doubt() const { return doubt_; }
  bool jumped() const { return jumped_; }  // in this round
  // It was lately caught and may not be done, so spans yield to any news.
  bool on_probation() const { return probation_ > 0; }
  LocalTime synced() const { return synced_; }  // the last time before this round

  // Takes over a window that has no end yet.
  void resume(const Doubt& open) {
    doubt_ = open;
    doubt_open_ = true;
  }
  // `counts` is false for a round that follows the last too closely to shorten the probation.
  void begin_round(const std::optional<Estimate>& held, bool counts);
  void change_oscillator() { synced_ = LocalTime{-kLargestTicks}; }
  // Opens a doubtful window. It begins at the last sync, or at `since` if that is earlier.
  void admit_jump(Duration jump, std::optional<ClusterTime> since, AgentCounts& counts);
  // Programs may have read this, so the open window ends no sooner.
  void doubt_up_to(ClusterTime read) { least_until_ = std::max(least_until_, read); }
  // A span has had to yield, so the window goes on.
  void prolong_doubt() { doubt_open_ = true; }
  // The host has a span again, so the window has an end.
  void close_doubt(const Estimate& held);

 private:
  Doubt doubt_;
  // Before this, the clocks were sound as far as servers can tell. None until a round has begun
  // with a span.
  std::optional<ClusterTime> confirmed_;
  ClusterTime least_until_;
  LocalTime synced_{-kLargestTicks};
  uint8_t probation_ = 0;  // rounds
  bool doubt_open_ = false;
  bool jumped_ = false;
};

}  // namespace sc
