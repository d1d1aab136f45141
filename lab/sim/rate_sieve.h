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
};

// A conflict needs an earlier span that bounds the time, and a later one that breaks the bound. A
// span is not needed as the first if an earlier one bounds as tightly, nor as the second if a later
// one reaches as far. The sieve drops those that are needed as neither. So the spans that it keeps
// conflict with each other, or with any others, exactly if all of them do.
class RateSieve {
 public:
  void add(const ServedSpan& served);  // in order of time
  // Appends what it has kept, in no order and some of it twice, and starts afresh.
  void take(std::vector<ServedSpan>& kept);

 private:
  struct Reach {
    double level = 0;
    ServedSpan served;
  };
  struct Track {
    Timescale timescale;
    RateLevels levels;
    double ceiling = std::numeric_limits<double>::infinity();
    double floor = -std::numeric_limits<double>::infinity();
    std::vector<Reach> highest;  // each lower edge that no later one has matched
    std::vector<Reach> lowest;   // and each upper edge
  };

  Track& track_of(const ServedSpan& served);

  std::vector<Track> tracks_;
  std::vector<ServedSpan> bounding_;
};

}  // namespace sc::lab
