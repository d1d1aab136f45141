#include "protocol/quorum/other_clocks.h"

#include <algorithm>
#include <functional>

namespace sc {
namespace {

ClusterTime later_by(Duration age, Duration wall) {
  const bool dated = wall != 0ns && WallEstimate::dated(wall) && WallEstimate::dated(wall + age);
  return ClusterTime{dated ? wall + age : 0ns};
}

}  // namespace

void OtherClocks::add(const OtherClocks& other, Duration age) {
  usual = std::max(usual, later_by(age, other.usual.time_since_epoch()));
  agreed = std::max(agreed, later_by(age, other.agreed.time_since_epoch()));
}

void ClockSample::hear_host(const Address& from, uint64_t machine, Duration wall, LocalTime now) {
  if (wall == 0ns) return;
  std::erase_if(hosts_, [&](const Reading& old) {
    return old.from.ip == from.ip || (machine != 0 && old.machine == machine);
  });
  if (hosts_.size() == kMostHosts) hosts_.erase(hosts_.begin());
  hosts_.push_back({wall, now, from, machine});
}

void ClockSample::hear_operator(Duration wall, LocalTime now) {
  if (wall != operators_.wall) operators_ = {wall, now};
}

OtherClocks ClockSample::at(LocalTime now, LocalTime since) const {
  std::vector<ClusterTime> walls;
  for (const Reading& host : hosts_) {
    if (host.heard > since) walls.push_back(later_by(now - host.heard, host.wall));
  }
  std::ranges::sort(walls, std::greater{});
  OtherClocks clocks{later_by(now - operators_.heard, operators_.wall)};
  if (!walls.empty()) clocks.usual = std::max(clocks.usual, walls[(walls.size() - 1) / 2]);
  if (walls.size() >= kEnoughHosts)
    clocks.agreed = walls[std::max(walls.size() / 2, kEnoughHosts - 1)];
  return clocks;
}

}  // namespace sc
