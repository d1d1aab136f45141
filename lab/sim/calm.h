#pragma once

// Holds the widths of calm stretches against what the network allows. The limits that apply under
// faults are milliseconds wide, so a regression of tens of microseconds would hide in them.

#include <functional>
#include <string>
#include <vector>

#include "judge/histogram.h"
#include "judge/read.h"
#include "scenario/situation.h"

namespace sc::lab {

// What a round trip leaves unknown about the offset of two clocks: its length, less both floors.
// The quickest of several exchanges has about half of the mean jitter. One wrong floor discredits
// them all.
Duration slack(const Scenario& scenario, const Situation& calm, SiteIndex a, SiteIndex b);

// Which pairs of sites have a link that works. If it is empty, all do.
using Linked = std::function<bool(SiteIndex, SiteIndex)>;
// The largest slack between two of `sites`, each pair by its best chain of links through the
// others. It is a day if some pair has none.
Duration diameter(const Scenario& scenario, const Situation& calm,
                  const std::vector<SiteIndex>& sites, const Linked& linked);
// The largest mean one-way slack around any ring of `sites`. Their widths must cover that ring's
// sum, which among three lopsided links may take a third more than any pair does.
Duration worst_ring(const Scenario& scenario, const Situation& calm,
                    const std::vector<SiteIndex>& sites, const Linked& linked);
// Two sites share half of their slack, unless one of them has priority.
inline Duration geography(Duration diameter, bool priority) {
  return diameter / (priority ? 2 : 4);
}
// A host's hop to a server, the drift between two updates, and the margin.
Duration beyond_geography(const Scenario& scenario, SiteIndex site);

// The half-width that geography, one hop to a server and the drift between two updates leave a host
// of `site` with. It shares no arithmetic with the product.
Duration network_allows(const Scenario& scenario, SiteIndex site, Scope scope);

class CalmCheck {
 public:
  // The stretch, site and scope that came closest to the limit.
  struct Worst {
    double factor = 0;  // of the width that the network allows
    std::string story;
  };

  // `scenario` must outlive it.
  explicit CalmCheck(const Scenario& scenario);

  // Every few milliseconds, and with `calm` false at the end.
  void advance(RunTime now, bool calm);
  void add(SiteIndex site, Scope scope, Duration half_width) {
    if (since_) widths_[scope][site].add(half_width);
  }

  const Worst& worst() const { return worst_; }
  Duration judged() const { return judged_; }

 private:
  void judge(RunTime from, RunTime to);

  const Scenario* scenario_;
  std::optional<RunTime> since_;
  PerScope<std::vector<Histogram>> widths_;  // by site, in the present stretch
  Worst worst_;
  Duration judged_{};
};

}  // namespace sc::lab
