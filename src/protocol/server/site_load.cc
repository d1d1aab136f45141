#include "protocol/server/site_load.h"

#include <algorithm>

namespace sc {
namespace {

// On virtual machines, 17,000 requests a second queued ahead of a server's stamps and 4,000 did
// not. This leaves room for the hosts of a server that dies.
constexpr size_t kRequestsPerAnchor = 2500;
// With shorter local round trips than this, hosts lose less at a server without a pin than more
// pins would cost them.
constexpr Duration kQuickLan = 200us;
// A wider scope adds no anchors if its pins are wider than so many local round trips,
constexpr int kTripsInAWidePin = 20;
// and never more than to this number, in all its sites together.
constexpr size_t kMostInAWiderScope = 48;
// Anchors are added at once, and taken away one at a time, after so long without need.
constexpr Duration kSpareFor = 10s;

}  // namespace

void SiteLoad::set_room(size_t servers, size_t sites, bool narrowest_scope) {
  narrowest_scope_ = narrowest_scope;
  most_ = narrowest_scope ? servers : std::min(servers, kMostInAWiderScope / sites);
  anchors_ = std::min(anchors_, most_);
}

size_t SiteLoad::needed(std::span<const AnchorLoad> anchors) const {
  size_t requests = 0;
  Duration nearest = 1h;
  Duration pin = kLargestDuration;
  for (const AnchorLoad& anchor : anchors) {
    requests += anchor.requests_per_s;
    nearest = std::min(nearest, anchor.nearest.value_or(nearest));
    pin = std::min(pin, anchor.pin.value_or(pin));
  }
  if (!narrowest_scope_ && pin > kTripsInAWidePin * nearest) return 0;
  // A pace holds the requests down, so they no longer show the need.
  if (pace_ > 0ns) return most_;
  // Queues lengthen round trips, so a LAN that is quick again may only show that the anchors help.
  const size_t most = nearest < kQuickLan ? anchors_ : most_;
  return std::min((requests + kRequestsPerAnchor - 1) / kRequestsPerAnchor, most);
}

bool SiteLoad::follow(std::span<const AnchorLoad> anchors, LocalTime now) {
  pace_ = 0ns;
  for (const AnchorLoad& anchor : anchors) pace_ += anchor.pace / std::ssize(anchors);
  const size_t wanted = needed(anchors);
  if (wanted < anchors_ && now - needed_at_ < kSpareFor) return false;
  needed_at_ = now;
  const size_t before = anchors_;
  anchors_ = wanted < before ? before - 1 : wanted;
  return anchors_ != before;
}

std::vector<SiteId> crowded_among(const std::map<SiteId, SiteLoad>& sites) {
  std::vector<SiteId> crowded;
  for (const auto& [site, load] : sites) {
    const auto roomier = [&own = load](const auto& other) {
      return other.second.pace() < own.pace();
    };
    if (2 * std::ranges::count_if(sites, roomier) >= std::ssize(sites)) crowded.push_back(site);
  }
  return crowded;
}

}  // namespace sc
