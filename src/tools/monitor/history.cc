#include "tools/monitor/history.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "tools/monitor/exposition.h"

namespace sc {

void WidthHistory::add(const ServerSnapshot& snapshot, Duration now) {
  if (points_.empty() || now - points_.back().at >= kStep) points_.push_back({now});
  if (const auto& span = snapshot.status.span) {
    points_.back().widest = std::max(points_.back().widest.value_or(0ns), span->half_width());
  }
  add_marks(snapshot, now);
  while (now - points_.front().at > kKept) points_.pop_front();
  while (!marks_.empty() && now - marks_.front().at > kKept) marks_.pop_front();
}

void WidthHistory::add_marks(const ServerSnapshot& snapshot, Duration now) {
  const ServerStatus& status = snapshot.status;
  const Member* steerer = snapshot.roster ? snapshot.roster->find(status.steerer) : nullptr;
  if (steerer != nullptr) {
    const Epoch before = std::exchange(epoch_in_office_, status.epoch);
    if (before != 0 && before != status.epoch)
      marks_.push_back({now, "takeover", steerer->name + " takes over"});
  }
  if (std::exchange(clock_faults_, status.clock_faults) < status.clock_faults) {
    marks_.push_back({now, "fault", "clock fault on " + snapshot.self.name});
  }
  if (std::exchange(alarms_, status.alarms) < status.alarms) {
    marks_.push_back({now, "fault", "alarm on " + snapshot.self.name});
  }
}

Json WidthHistory::json(Duration now) const {
  Json points = Json::array();
  for (const auto& [at, widest] : points_) {
    points.push_back({in_seconds(at - now), widest ? Json(in_seconds(*widest) * 1e3) : Json()});
  }
  Json marks = Json::array();
  for (const auto& [at, kind, label] : marks_) {
    marks.push_back({{"at", in_seconds(at - now)}, {"kind", kind}, {"label", label}});
  }
  return {{"points", points}, {"marks", marks}};
}

}  // namespace sc
