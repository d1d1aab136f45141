#pragma once

// The timescales of a run. Two reads can be compared only if they are of the same one.

#include <optional>
#include <vector>

#include "judge/read.h"

namespace sc::lab {

// Numbers them from 0: the cluster's, then each site's, then that of each region that the scenario
// ever names. A region keeps its timescale while its sites change.
class Timescales {
 public:
  explicit Timescales(const Scenario& scenario);

  size_t size() const { return 1 + sites_ + regions_.size(); }
  Scope kind(size_t timescale) const;
  // Of an answer on a host of `site`. Nothing if the scenario has no such scope.
  std::optional<size_t> of(const Read& read, SiteIndex site) const {
    return read.scope == Scope::cluster ? 0 : of_narrower(read, site);
  }

 private:
  std::optional<size_t> of_narrower(const Read& read, SiteIndex site) const;

  size_t sites_ = 0;
  std::vector<ScopeId> regions_;
};

}  // namespace sc::lab
