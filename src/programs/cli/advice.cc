#include "programs/cli/advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/base/vectors.h"
#include "platform/config/description.h"
#include "programs/cli/output.h"
#include "programs/cli/status_text.h"
#include "tools/admin/expected.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

// What a host's one hop, the age of frames and polls, and a takeover add to the geography.
constexpr Duration kHeadroom = 400us;

// A socket that is bound to an address of one kind can send to no other kind.
std::string_view kind_of(const Address& address) {
  if (address.is_v4()) return address.is_loopback() ? "IPv4 loopback" : "routable IPv4";
  return address.is_loopback() ? "IPv6 loopback" : "routable IPv6";
}

// Sites that together have exactly half of the servers, if there are any.
std::vector<std::string> even_half(const std::map<std::string, size_t>& counts, size_t total) {
  std::map<size_t, std::vector<std::string>> sites_with{{0, {}}};  // by their sum of servers
  for (const auto& [site, count] : counts) {
    for (auto [sum, sites] : std::map(sites_with)) {
      sites.push_back(site);
      sites_with.emplace(sum + count, std::move(sites));
    }
  }
  return total % 2 == 0 ? sites_with[total / 2] : std::vector<std::string>{};
}

std::string_view why_unfavoured(const Roster& roster, SiteId site) {
  if (roster.gives_time(site)) return "is not among anchor_sites";
  return roster.members_in(site) == 0 ? "has no server" : "gives no time";
}

// With no `region`, in the cluster's scope.
void warn_of_geography(const Roster& roster, const std::vector<SitePair>& pairs,
                       const Region* region, const ExpectedWidth& expected,
                       std::vector<std::string>& warnings) {
  // These share the distance, and the other sites are fitted around them.
  std::vector<std::string> sharing = serving_sites(roster, region);
  const auto favoured = [&](const auto& site) { return has(roster.settings.anchor_sites, site); };
  if (std::ranges::any_of(sharing, favoured)) std::erase_if(sharing, std::not_fn(favoured));
  Duration widest{};
  for (const auto& share : shares_of_distance(roster, {pairs}, region)) {
    const std::string& site = share.first;
    if (share.second + kHeadroom <= expected.half_width) continue;
    widest = std::max(widest, share.second);
    const auto limit = std::ranges::find_if(pairs, [&](const SitePair& pair) {
      return (pair.site_a == site || pair.site_b == site) && has(sharing, pair.site_a) &&
             has(sharing, pair.site_b);
    });
    const auto placed = [&](const std::string& name) {
      return std::ranges::count(roster.settings.places, name, &Place::site) > 0;
    };
    const bool lacks_places = limit != pairs.end() && limit->floor == 0ns &&
                              !(placed(limit->site_a) && placed(limit->site_b));
    const std::string why =
        limit != pairs.end()
            ? limit_text(*limit) + (lacks_places ? "; coordinates would narrow that" : "")
            : fmt::format("site {} {}, which leaves it about {}", site,
                          why_unfavoured(roster, id_of(site)), duration_text(share.second));
    std::string warning =
        fmt::format("the geography can't meet {} ms{}: {}", in_ms(expected.half_width),
                    region == nullptr ? "" : " in " + expected.scope, why);
    if (!has(warnings, warning)) warnings.push_back(std::move(warning));
  }
  if (widest == 0ns) return;
  // A quarter more allows for routes that change.
  const auto proposed =
      std::chrono::ceil<std::chrono::milliseconds>(widest + widest / 4 + kHeadroom);
  warnings.push_back(fmt::format(
      "to count that as healthy, run `spanclock settings set --expected-half-width {}`",
      shell_word(fmt::format("{},{}", expected.scope,
                             in_ms(std::min<Duration>(proposed, roster.settings.refuse))))));
}

}  // namespace

Result<> check_reach(const std::vector<Member>& members) {
  for (const Member& from : members) {
    for (const Member& to : members) {
      const Address& far = to.address_from(from.site_id());
      if (kind_of(from.address) == kind_of(far)) continue;
      return fail(
          "server '{}' at {} ({}) can't reach '{}' at {} ({}); give all addresses of one kind",
          from.name, from.address.text(), kind_of(from.address), to.name, far.text(), kind_of(far));
    }
  }
  return {};
}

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
  const auto& places = roster.settings.places;
  const auto spare = std::ranges::find_if(
      places, [&](const Place& place) { return !counts.contains(place.site); });
  const auto unplaced = std::ranges::find_if(counts, [&](const auto& site) {
    return std::ranges::count(places, site.first, &Place::site) == 0;
  });
  if (spare != places.end() && unplaced != counts.end()) {
    warnings.push_back(
        fmt::format("site {} has coordinates but no server, and {} has servers but no coordinates; "
                    "if they are one site, spell it one way",
                    spare->site, unplaced->first));
  }
  std::vector<std::string> small;
  for (const auto& [site, count] : counts) {
    if (count == 2 && roster.sources_needed(id_of(site)) == 2) small.push_back(site);
    if (counts.size() == 1 || 2 * count < total) continue;
    warnings.push_back(fmt::format(
        "the cluster can't survive the loss of site {}, which has {} of {} servers; use three "
        "sites or more, each with under half",
        site, count, total));
  }
  if (const auto half = even_half(counts, total); !half.empty()) {
    warnings.push_back(
        fmt::format("a cut between {} and the rest splits the servers evenly, so that neither side "
                    "steers; use an odd number of servers",
                    fmt::join(half, ", ")));
  }
  if (!small.empty()) {
    warnings.push_back(
        fmt::format("a site of two servers gives no time while either is down or has a bad clock, "
                    "so put three in each of these sites: {}",
                    fmt::join(small, ", ")));
  }
  std::ranges::move(source_warnings(roster), std::back_inserter(warnings));
  if (const size_t references = roster.settings.utc_references.size();
      references > 0 && references < 3)
    warnings.emplace_back("it takes three references for UTC to outvote a wrong one");
  return warnings;
}

// A majority of a site's servers is enough for its time, and for its voters while they reach their
// outsider.
std::vector<std::string> zone_warnings(const Roster& roster,
                                       const std::map<std::string, std::string>& zones) {
  std::map<std::string, std::map<std::string, std::vector<std::string>>> by_site_and_zone;
  std::map<std::string, std::string> first_spellings;
  for (const Member& member : roster.members) {
    std::string zone;
    if (const auto given = zones.find(member.name); given != zones.end())
      zone = first_spellings.try_emplace(bare_name(given->second), given->second).first->second;
    by_site_and_zone[member.site][zone].push_back(member.name);
  }
  std::vector<std::string> warnings;
  for (const auto& [site, by_zone] : by_site_and_zone) {
    const size_t total = roster.members_in(id_of(site));
    for (const auto& [zone, names] : by_zone) {
      if (zone.empty() && by_zone.size() > 1) {
        warnings.push_back(fmt::format("site {} has zones, but none is given for {}", site,
                                       fmt::join(names, ", ")));
      } else if (!zone.empty() && names.size() > 1 && 2 * names.size() >= total) {
        warnings.push_back(fmt::format(
            "site {} may not survive the loss of zone {}, which has {} of its {} servers ({}); use "
            "three zones or more, each with under half",
            site, zone, names.size(), total, fmt::join(names, ", ")));
      }
    }
  }
  return warnings;
}

void warn_of_new_sources(const Roster& before, const Roster& after) {
  const auto known = source_warnings(before);
  for (const std::string& warning : source_warnings(after)) {
    if (!has(known, warning)) warn(warning);
  }
}

std::vector<std::string> geography_warnings(const Roster& roster,
                                            const std::vector<SitePair>& pairs) {
  const Settings& settings = roster.settings;
  std::vector<std::string> warnings;
  warn_of_geography(roster, pairs, nullptr, {"cluster", settings.expected_in(0).cluster()},
                    warnings);
  for (const Region& region : settings.regions) {
    const Duration expected = settings.expected_in(id_of(region.sites.front()))[Scope::region];
    warn_of_geography(roster, pairs, &region, {region.name, expected}, warnings);
  }
  return warnings;
}

Result<> check_floors(const Settings& settings, const std::vector<SitePair>& pairs) {
  for (const SitePair& pair : pairs) {
    const Duration floor = settings.floor(id_of(pair.site_a), id_of(pair.site_b));
    if (!beats_floor(pair.round_trip, floor, kNoFloorTolerance)) continue;
    return fail(
        "the floor between {} and {} would be {} each way, but their round trip takes only {}; "
        "check the floor or the coordinates",
        pair.site_a, pair.site_b, duration_text(floor), duration_text(pair.round_trip));
  }
  return {};
}

}  // namespace sc::cli
