#pragma once

// Whether the steering is in a good place. Every site's pins pass through the steerer's links, so
// if those are slow or lose packets, all sites pay until another server steers.
//
// Each anchor reports how late a majority is in answering its polls. That one figure covers delay
// and loss, and is zero on a sound network of any size. The steering moves only to where it is much
// lower, so trouble that is everywhere moves nothing.

#include <map>
#include <optional>

#include "protocol/cluster/topology.h"
#include "protocol/cluster/voter_list.h"

namespace sc {

// The least lateness that the sites of a majority of the members keep to. Others have none.
Duration lateness_of_majority(const std::map<SiteId, Duration>& sites, const Roster& roster);
// The same for a quorum of a region's voters.
Duration lateness_of_quorum(const std::map<SiteId, Duration>& sites, const VoterList& voters,
                            const Topology& topology);

class Vantage {
 public:
  // What the replies to one probe have shown so far.
  struct Round {
    std::optional<Duration> at_home;
    bool by_neighbour = false;
    bool compared = false;
  };
  struct Reply {
    enum class From : uint8_t { steerer, neighbour, other_site };
    From from = From::steerer;
    ServerId anchor = 0;
    Duration took{};
    std::optional<Duration> lateness;
  };

  void add(Round& round, const Reply& reply);
  // 0 while this steerer's place will do.
  ServerId better_steerer() const { return better_; }

 private:
  Duration usual_local_trip_{};
  int local_trips_ = 0;
  Duration lost_{};  // a cumulative sum, as in Page's test for a change
  ServerId better_ = 0;
};

}  // namespace sc
