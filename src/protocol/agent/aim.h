#pragma once

// When a host asks: once in each poll period, and again whenever its hop is over the aim.
//
// The hop is all of the half-width that the servers' pins don't account for. The aim is the same
// for all hosts of a site, so requests go to the widest. Each round moves it, up if the host asked
// more than its share and down if less, and servers average what their hosts report. So it settles
// where the site's hosts send two requests a period on average.

#include <algorithm>

#include "protocol/client/pool.h"

namespace sc {

class Aim {
 public:
  // What a host's hop varies by.
  struct Path {
    Duration drift{};  // over one period
    Duration luck{};
    Duration least{};  // no hop can be shorter

    Path(const Pool& pool, Duration drift_of_period)
        : drift(drift_of_period),
          luck(pool.luck()),
          least(std::max(pool.path().least() / 2 - pool.floor(), 1ns)) {}
    // Whether luck does more for an edge than being new does.
    bool jittery() const { return luck > 2 * drift; }
  };

  // Without the drift of a period, so that a new pace takes effect at once. 0 until a server has
  // given one, or the host has settled.
  Duration site() const { return aim_; }
  Duration best_hop(const Path& path) const { return std::max(best_hop_, path.least); }
  // The hop at which this host asks again.
  Duration own(const Path& path) const { return bounded(path) + path.drift; }

  void on_reply(Duration servers_aim) {
    if (servers_aim > 0ns) aim_ += (servers_aim - aim_) / (aim_ > 0ns ? 2 : 1);
  }
  // A round sent `surplus` requests more than its share, which may be negative. Each moves the aim
  // by a small part of what the hop varies by, so it settles within some tens of rounds. Hosts that
  // share it must all move it alike, or the mean would favour those that move it more.
  // An aim far over `hop`, as after the rush of a start, would take too long to come down.
  void on_round(double surplus, Duration hop, const Path& path, bool shared) {
    const Duration spread = path.drift + (shared ? std::min<Duration>(aim_ / 2, 500us) : path.luck);
    const Duration from = shared ? std::min(aim_, hop + hop / 4 + path.drift) : bounded(path);
    aim_ = std::max(from + scaled(spread, std::clamp(surplus, -2.0, 3.0) / 6), 1ns);
  }
  // After a round that gave time.
  void on_hop(Duration hop, const Path& path) {
    if (aim_ == 0ns) aim_ = hop + path.luck / 4;
    best_hop_ = best_hop_ == 0ns ? hop : std::min(hop, best_hop_ + (hop - best_hop_) / 16);
  }

 private:
  // Only luck can beat a host's best hop, so without that it doesn't try. Nor does it let a site of
  // slower hosts make it much wider than steady asking would.
  Duration bounded(const Path& path) const {
    const Duration best = best_hop(path);
    return std::clamp(aim_, best - path.drift / 3 - std::max(path.luck - path.drift, 0ns),
                      best + path.drift / 2 + 2 * path.luck);
  }

  Duration aim_{};
  Duration best_hop_{};  // of late
};

}  // namespace sc
