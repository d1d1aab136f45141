#include "judge/width_limits.h"

namespace sc::lab {
namespace {

// A second with no reads is as bad as a refusal.
double ratio(const LimitReport& found) {
  return std::isnan(found.widest_ms) ? INFINITY : found.widest_ms / found.allowed_ms;
}

LimitReport worst_second(const Scenario& scenario, const WidthLimit& limit,
                         const Timeline& timeline) {
  LimitReport worst{.allowed_ms = limit.ms};
  for (const SiteIndex site : limit.sites) {
    for (int64_t second = limit.from; second < limit.to; ++second) {
      const LimitReport found{.scope = limit.scope,
                              .from = limit.from,
                              .to = limit.to,
                              .site = scenario.sites[site].name,
                              .second = second,
                              .widest_ms = timeline.at(site, second).max_of_started,
                              .allowed_ms = limit.ms_in(second)};
      if (ratio(found) > ratio(worst)) worst = found;
    }
  }
  return worst;
}

}  // namespace

void check_width_limits(const Scenario& scenario, const PerScope<Timeline>& timelines,
                        Report& report) {
  for (const WidthLimit& limit : scenario.limits) {
    const LimitReport& worst =
        report.limits.emplace_back(worst_second(scenario, limit, timelines[limit.scope]));
    if (!worst.held()) report.failures.push_back("a limit was broken: " + to_text(worst));
  }
}

}  // namespace sc::lab
