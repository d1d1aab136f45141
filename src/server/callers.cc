#include "server/callers.h"

#include <algorithm>

namespace sc {
namespace {

constexpr Duration kCallerLifetime = 1s;

}  // namespace

ClusterTime believable(Duration wall) {
  return ClusterTime{std::clamp(wall, 0ns, kLargestDuration / 3 * 2)};
}

void Callers::on_poll(ServerId from, bool local, const Poll& poll, OscillatorId own,
                      LocalTime received, LocalTime now) {
  std::erase_if(callers_, [&](const Caller& caller) {
    return caller.server == from || now - caller.heard > kCallerLifetime;
  });
  callers_.push_back({from, now, poll.wall.time_since_epoch() - received.time_since_epoch(), local,
                      poll.accused == own});
}

std::vector<ServerId> Callers::accusers() const {
  std::vector<ServerId> servers;
  for (const Caller& caller : callers_) {
    if (caller.accuses) servers.push_back(caller.server);
  }
  return servers;
}

void Callers::add_wall_clocks(Report& report, Duration own_wall_less_ticks) const {
  std::vector<Duration> walls{own_wall_less_ticks};
  for (const Caller& caller : callers_) {
    if (caller.local) walls.push_back(caller.wall_less_ticks);
  }
  const auto middle = walls.begin() + static_cast<ptrdiff_t>(walls.size() / 2);
  std::ranges::nth_element(walls, middle);
  report.wall = believable(*middle + report.at.ticks.time_since_epoch());
  report.wall_count = static_cast<uint16_t>(walls.size());
}

}  // namespace sc
