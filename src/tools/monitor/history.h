#pragma once

// The last minutes as this server saw them, so that a page opened after a fault still shows it.

#include <deque>
#include <optional>
#include <string>

#include "tools/admin/status_json.h"
#include "tools/monitor/monitor.h"

namespace sc {

class WidthHistory {
 public:
  static constexpr Duration kKept = 5min;
  static constexpr Duration kStep = 500ms;

  // Every `now` is on one timeline that never goes back.
  void add(const ServerSnapshot& snapshot, Duration now);
  // {"points": [[seconds, ms or null]], "marks": [{"at", "kind", "label"}]}, in seconds from `now`.
  Json json(Duration now) const;

 private:
  struct Point {
    Duration at{};
    std::optional<Duration> widest;  // within its step
  };
  struct Mark {
    Duration at{};
    const char* kind = "";
    std::string label;
  };

  void add_marks(const ServerSnapshot& snapshot, Duration now);

  std::deque<Point> points_;
  std::deque<Mark> marks_;
  Epoch epoch_in_office_ = 0;
  uint64_t clock_faults_ = 0;
  uint64_t alarms_ = 0;
};

}  // namespace sc
