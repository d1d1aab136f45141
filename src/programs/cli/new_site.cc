#include "programs/cli/new_site.h"

#include <nlohmann/json.hpp>

#include "programs/cli/output.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

std::optional<Duration> wait_of(const SiteWaits& waits, const std::string& site) {
  const auto found = waits.find(site);
  return found != waits.end() ? found->second.cluster() : std::nullopt;
}

}  // namespace

std::optional<NewSite> NewSite::of(const Member& joiner, const Roster& roster, Geography geography,
                                   const std::vector<SitePair>& given) {
  if (roster.gives_time(joiner.site_id())) return std::nullopt;
  Roster grown = roster;
  while (!grown.gives_time(joiner.site_id())) {
    grown.members.push_back(joiner);
    grown.members.back().name += std::to_string(grown.members.size());
  }
  NewSite site{.name = joiner.site, .before = estimate_waits(roster, geography)};

  for (const SitePair& pair : given) {
    std::erase_if(geography.pairs, [&](const SitePair& old) {
      return std::minmax(old.site_a, old.site_b) == std::minmax(pair.site_a, pair.site_b);
    });
    if (pair.site_a != pair.site_b) geography.pairs.push_back(pair);
  }
  geography.pairs = expected_pairs(grown, geography.pairs);
  site.after = estimate_waits(grown, geography);
  site.guessed = std::ranges::any_of(geography.pairs, [&](const SitePair& pair) {
    return pair.guessed && (pair.site_a == site.name || pair.site_b == site.name);
  });
  return site;
}

std::string NewSite::text() const {
  const std::string advice = fmt::format("give its round trip to each site with --round-trip {}",
                                         shell_word(name + ",SITE,MS"));
  if (!wait_of(after, name)) {
    return fmt::format(
        "Once {} gives time, commit waits in the cluster's scope may grow in every site.\n"
        "To see by how much, {}.",
        name, advice);
  }
  std::vector<Row> rows{{"MEDIAN COMMIT WAIT"}, {"now"}, {"once " + name + " gives time"}};
  const auto cell = [](const auto& wait) { return wait ? duration_text(*wait) : "-"; };
  for (const auto& [site, waits] : after) {
    rows[0].push_back(site);
    rows[1].push_back(cell(wait_of(before, site)));
    rows[2].push_back(cell(waits.cluster()));
  }
  return table_text(rows) + "Those are estimates for the cluster's scope." +
         (guessed ? " They may be off by half, unless you\n" + advice + '.' : "");
}

Json NewSite::json() const {
  Json sites = Json::array();
  for (const auto& [site, waits] : after) {
    sites.push_back({{"name", site},
                     {"before_ns", ns_or_null(wait_of(before, site))},
                     {"after_ns", ns_or_null(waits.cluster())}});
  }
  return {{"guessed", guessed}, {"sites", sites}};
}

}  // namespace sc::cli
