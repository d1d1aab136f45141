#include "judge/timescales.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc::lab {

Timescales::Timescales(const Scenario& scenario) {
  if (!scenario.load.scopes) return;
  sites_ = scenario.sites.size();
  const auto add = [this](const std::vector<Region>& regions) {
    for (const Region& region : regions) {
      if (!has(regions_, id_of(region.name))) regions_.push_back(id_of(region.name));
    }
  };
  add(scenario.settings.regions);
  for (const Fault& fault : scenario.faults) add(fault.regions);
}

Scope Timescales::kind(size_t timescale) const {
  if (timescale == 0) return Scope::cluster;
  return timescale <= sites_ ? Scope::site : Scope::region;
}

std::optional<size_t> Timescales::of_narrower(const Read& read, SiteIndex site) const {
  if (read.scope == Scope::site) return site < sites_ ? std::optional(1 + site) : std::nullopt;
  const auto found = std::ranges::find(regions_, read.region);
  if (found == regions_.end()) return std::nullopt;
  return 1 + sites_ + (found - regions_.begin());
}

}  // namespace sc::lab
