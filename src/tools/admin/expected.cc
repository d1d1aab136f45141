#include "tools/admin/expected.h"

#include <fmt/format.h>

namespace sc {

Duration expected_of(const SiteSummary& site, const Settings& settings) {
  return settings.expected_in(id_of(site.name)).cluster();
}

Duration expected_of(const ScopeSummary& scope, const Settings& settings) {
  return settings.expected_in(id_of(scope.sites.front()))[scope.kind];
}

bool is_too_wide(const ClusterView& view) {
  const auto wide = [&](const auto& summary) {
    return summary.half_width >= expected_of(summary, view.roster.settings);
  };
  return std::ranges::any_of(summarize_sites(view), wide) ||
         std::ranges::any_of(summarize_scopes(view), wide);
}

std::string in_ms(Duration duration) {
  return fmt::format("{}", std::chrono::duration<double, std::milli>(duration).count());
}

}  // namespace sc
