#include "scenario/width_limit.h"

#include <algorithm>

#include "scenario/fault_keys.h"

namespace sc::lab {

double WidthLimit::ms_in(int64_t second) const {
  return ms + ms_per_s * static_cast<double>(second - from) + std::max(ms_per_s, 0.0);
}

WidthLimit read_width_limit(const Table& table, const Scenario& scenario) {
  table.require({"scope", "sites", "ms"});
  const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(scenario.duration).count();
  WidthLimit limit{
      .scope = kScopes.at(table.choice("scope", {"cluster", "region", "site"}).value_or(0)),
      .from = table.integer("from_s", 0, seconds - 1).value_or(0),
      .to = table.integer("to_s", 1, seconds).value_or(seconds),
      .ms = table.number("ms", 1e-6, 1e6).value_or(1),
      .ms_per_s = table.number("grow_ms_per_s", -1e6, 1e6).value_or(0)};
  for (const std::string& name : table.texts("sites").value_or(std::vector<std::string>{}))
    limit.sites.push_back(site_named(table, "sites", name, scenario));
  if (table.has("sites") && limit.sites.empty()) table.reject("sites", "is empty; name a site");
  if (limit.scope != Scope::cluster && !scenario.load.scopes)
    table.reject("scope", "needs reads in that scope; add `scopes = true` to [load]");
  if (limit.to <= limit.from) table.reject("to_s", "must be above from_s");
  if (limit.ms_in(limit.to) <= 0)
    table.reject("grow_ms_per_s", "takes the limit down to nothing before to_s; raise it");
  return limit;
}

}  // namespace sc::lab
