#pragma once

// While no frames come, each member reports to the steerer what its hosts say, how long it has
// waited, and what its wall clock reads. Any one may be wrong, so the steerer goes by what enough
// of them bear out.

#include <functional>
#include <optional>
#include <vector>

#include "protocol/recovery/stall.h"

namespace sc {

// What a follower adds to its answer while no frames come.
struct StallReport {
  Watch watch;
  Duration frameless{};
  std::optional<ClusterTime> wall_bound;

  void fields(auto& visit) { visit(watch, frameless, wall_bound); }
  bool valid() const {
    return frameless >= 0ns && frameless < kLargestDuration / 2 &&
           (!wall_bound || WallEstimate::dated(wall_bound->time_since_epoch()));
  }
};

struct StallReports {
  struct Answer {
    const Member* member = nullptr;
    bool may_be_running = false;
    std::optional<StallReport> report;  // if it answers, and holds the present payload
    Duration wall{};                    // 0 unless it has a report, and a date
  };
  using Values = std::function<uint64_t(size_t)>;  // by index into `answers`

  std::vector<Answer> answers;
  std::function<uint64_t(const Values&)> reached_by_majority;  // the highest such value
  const Roster* roster = nullptr;
  std::optional<Watch> hosts;           // of all that answer
  std::optional<Duration> stalled_for;  // nothing while frames come
  bool has_frame = false;               // the steerer's register
  EraFloor floor;
};

// Fills in all that the members report.
Stall pooled(const StallReports& reports);

}  // namespace sc
