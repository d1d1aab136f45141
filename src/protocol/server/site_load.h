#pragma once

// How many anchors a site's load calls for, in one scope.
//
// Hosts ask the anchors of their narrowest scope, so that scope pins as many servers as they need.
// In a wider scope, a server without a pin is only wider by a local hop. More anchors there would
// make the steerer's traffic grow with the load, so it adds few, and only where that hop matters.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

struct AnchorLoad {
  uint32_t requests_per_s = 0;
  Duration pace{};                  // as in ProbeReply
  std::optional<Duration> nearest;  // its shortest round trip to another anchor
  std::optional<Duration> pin;      // the half-width of its last
};

class SiteLoad {
 public:
  SiteLoad(size_t inherited, LocalTime now) : anchors_(inherited), needed_at_(now) {}

  // So many `servers` could be pinned, in one of the scope's `sites`.
  void set_room(size_t servers, size_t sites, bool narrowest_scope);
  // By those of the site's anchors that answer. True if that changed `anchors()`.
  bool follow(std::span<const AnchorLoad> anchors, LocalTime now);
  size_t anchors() const { return anchors_; }
  Duration pace() const { return pace_; }  // their mean

 private:
  size_t needed(std::span<const AnchorLoad> anchors) const;

  size_t anchors_;
  LocalTime needed_at_;  // when the load last called for so many
  Duration pace_{};
  size_t most_ = 0;
  bool narrowest_scope_ = true;
};

// Those that pace their hosts more than half of the sites do. A steerer's packets cost most there.
std::vector<SiteId> crowded_among(const std::map<SiteId, SiteLoad>& sites);

}  // namespace sc
