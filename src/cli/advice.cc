#include "cli/advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/text.h"
#include "cli/status_text.h"

namespace sc::cli {
namespace {

// What local hops, the age of frames and polls, and a takeover add to the geography.
constexpr Duration kHeadroom = 500us;

bool anchored(const Roster& roster, const std::string& site) {
  const auto& chosen = roster.settings.anchor_sites;
  return chosen.empty() ? std::ranges::count(roster.members, site, &Member::site) > 0
                        : std::ranges::count(chosen, site) > 0;
}

}  // namespace

std::vector<std::string> placement_warnings(const Roster& roster) {
  std::vector<std::string> warnings;
  const size_t total = roster.members.size();
  std::map<std::string, size_t> counts;
  for (const Member& member : roster.members) ++counts[member.site];
  if (total < 3) {
    warnings.emplace_back("with fewer than three servers, the loss of any one stops the steering");
  } else if (counts.size() == 1) {
    warnings.emplace_back("all servers are in one site, so the cluster can't survive its loss");
  }
  std::vector<std::string> small;
  for (const auto& [site, count] : counts) {
    if (count < 3) small.push_back(site);
    if (counts.size() == 1 || 2 * count < total) continue;
    warnings.push_back(fmt::format(
        "the cluster can't survive the loss of site {}, which has {} of {} servers; use three "
        "sites or more, each with under half",
        site, count, total));
  }
  if (!small.empty()) {
    warnings.push_back(fmt::format(
        "a server whose clocks all jump can't be outvoted in a site with fewer than three: {}",
        fmt::join(small, ", ")));
  }
  return warnings;
}

std::vector<SitePair> expected_pairs(const Roster& roster, std::vector<SitePair> known) {
  const Settings by_light{.places = roster.settings.places};
  for (const Place& a : by_light.places) {
    for (const Place& b : by_light.places) {
      const auto same = [&](const SitePair& pair) {
        return std::minmax(pair.site_a, pair.site_b) == std::minmax(a.site, b.site);
      };
      if (a.site == b.site || std::ranges::any_of(known, same)) continue;
      // Light in glass goes at two thirds of its speed, so there and back takes three times as
      // long.
      const Duration fibre = 3 * by_light.floor(id_of(a.site), id_of(b.site));
      known.push_back({a.site, b.site,
                       std::max(fibre, 2 * roster.settings.floor(id_of(a.site), id_of(b.site)))});
    }
  }
  for (SitePair& pair : known)
    pair.floor = roster.settings.floor(id_of(pair.site_a), id_of(pair.site_b));
  std::ranges::sort(known, std::greater{}, &SitePair::least_half_width);
  return known;
}

std::vector<std::string> geography_warnings(const Roster& roster,
                                            const std::vector<SitePair>& pairs) {
  std::vector<std::string> warnings;
  std::map<std::string, Duration>
      unanchored;  // such a site bears its best link's uncertainty alone
  for (const SitePair& pair : pairs) {
    const bool a = anchored(roster, pair.site_a);
    const bool b = anchored(roster, pair.site_b);
    if (a != b) {
      Duration& least =
          unanchored.try_emplace(a ? pair.site_b : pair.site_a, Duration::max()).first->second;
      least = std::min(least, 2 * pair.least_half_width());
    } else if (pair.least_half_width() + kHeadroom > kPromisedHalfWidth) {
      warnings.push_back(fmt::format("the geography can't meet 5 ms: {}{}", limit_text(pair),
                                     pair.floor > 0ns ? "" : "; coordinates would narrow that"));
    }
  }
  for (const auto& [site, least] : unanchored) {
    if (least + kHeadroom <= kPromisedHalfWidth) continue;
    warnings.push_back(
        fmt::format("the geography can't meet 5 ms: site {} has no anchor, and the nearest leaves "
                    "it {} at best",
                    site, duration_text(least)));
  }
  return warnings;
}

Result<> check_floors(const Settings& settings, const std::vector<SitePair>& pairs) {
  for (const SitePair& pair : pairs) {
    const Duration floor = settings.floor(id_of(pair.site_a), id_of(pair.site_b));
    if (2 * floor <= pair.round_trip) continue;
    return fail(
        "the floor between {} and {} would be {} each way, but their round trip takes only {}; "
        "check the floor or the coordinates",
        pair.site_a, pair.site_b, duration_text(floor), duration_text(pair.round_trip));
  }
  return {};
}

}  // namespace sc::cli
