#pragma once

// Lets one RateCheck judge the spans of all lanes without seeing each.

#include <vector>

#include "sim/rate_check.h"

namespace sc::lab {

struct Timescale {
  Era era;
  Scope scope = Scope::cluster;
  ScopeId id = kClusterScope;
};

struct ServedSpan {
  NodeId node = 0;
  RealTime at{};
  Timescale timescale;
  Span span;
  Lineage lineage;
};

// Earlier spans and the rate limits confine the time to a corridor. The sieve drops each span that
// contains the corridor, since any time that passes through the earlier ones passes through that
// one too. So the spans that it keeps conflict with each other, or with any others, exactly if all
// of them do. A resume must lie above the lower edges of all leased spans, so the one with the
// highest is kept too.
class RateSieve {
 public:
  void add(const ServedSpan& served);  // in order of time
  // Appends what it has kept, in no order, and starts afresh.
  void take(std::vector<ServedSpan>& kept);

 private:
  struct Track {
    Timescale timescale;
    Lineage lineage;  // with the latest expiry
    RateLevels levels;
    double ceiling = std::numeric_limits<double>::infinity();
    double floor = -std::numeric_limits<double>::infinity();
    ClusterTime passed = ClusterTime::min();  // the highest lower edge, if the spans are leased
    std::optional<ServedSpan> highest;        // the span with that edge, unless it is kept anyway
  };

  Track& track_of(const ServedSpan& served);

  std::vector<Track> tracks_;
  std::vector<ServedSpan> kept_;
};

}  // namespace sc::lab
