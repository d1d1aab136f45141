#pragma once

// Holds the widths of calm stretches against what the network allows. The limits that apply under
// faults are milliseconds wide, so a regression of tens of microseconds would hide in them.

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
