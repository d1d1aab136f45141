#pragma once

// Tells distance, which the sites share, from a fault, which the site that has it pays for alone.
//
// A route is the direct link between two sites, or the network inside one. Its distance is the
// round trip that it usually has. One that has become longer is charged to the end that has more
// such routes. Only if nothing tells its two ends apart do they share it. Whenever the sites or
// `anchor_sites` change, all routes count as distance as they are.

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "protocol/steering/candidate.h"

namespace sc {

// One route's round trips, as the frames see them.
class UsualTrip {
 public:
  // `fits`: the two sites' reserves cover it. No usual trip is learnt before they do, so a new
  // steerer doesn't take a fault in progress for distance.
  void add(Duration trip, bool fits, ClusterTime now);
  bool is_longer() const { return longer_; }
  // Otherwise a change that lasts becomes the usual.
  void keep(ClusterTime now) { usual_at_ = now; }

 private:
  void begin_anew(Duration trip, ClusterTime now);

  int samples_ = 0;
  Duration mean_{};
  Duration last_{};
  Duration jitter_{};  // the mean fall when a better exchange comes
  std::optional<ClusterTime> usual_at_;
  bool longer_ = false;
};

class Routes {
 public:
  struct Finding {
    bool disturbed = false;  // some route is longer than usual
    std::set<SiteId> at_fault;
  };

  // Once a frame. `group` are the anchors with no fault of their own.
  Finding review(const Group& group, const Frame& last, const Timeline& line,
                 const Evidence& evidence);
  // All of its anchors have faults of their own. Should they be cleared, it still pays.
  void note_paying(SiteId site) { sharing_.erase(site); }

 private:
  // What the operator has said of the geography: each site, and whether it is favoured.
  using Layout = std::vector<std::pair<SiteId, bool>>;
  struct Survey;

  bool layout_changed(const Topology& topology);
  void measure(Survey& survey, const Group& group, const Evidence& evidence, ClusterTime now);

  std::map<std::pair<SiteId, SiteId>, UsualTrip> trips_;
  std::set<SiteId> sharing_;  // not at fault when last reviewed
  Layout layout_;
};

}  // namespace sc
