#include "tools/admin/hosts.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "common/base/version.h"
#include "tools/admin/oscillators.h"

namespace sc {
namespace {

constexpr size_t kNamedHosts = 3;
constexpr std::array<const char*, Spread::kQuantiles.size()> kQuantileKeys{"p50_ns", "p90_ns",
                                                                           "p99_ns", "max_ns"};

Json site_json(const SiteHosts& site) {
  Json widths;
  for (size_t n = 0; n < kQuantileKeys.size() && site.spread.hosts > 0; ++n) {
    widths[kQuantileKeys.at(n)] = Duration{site.spread.half_width_us.at(n) * 1us}.count();
  }
  Json counts;
  for (size_t n = 0; n < kTroubleNames.size(); ++n) {
    counts[std::string(kTroubleNames.at(n))] = site.in_trouble.at(n);
  }
  return {{"name", site.name},
          {"heard", site.spread.hosts},
          {"unknown", site.unknown},
          {"half_width", widths},
          {"troubles", counts}};
}

}  // namespace

CensusTarget census_target(const ClusterView& view, const AdminClient& client, Duration timeout) {
  CensusTarget target = CensusTarget::of(view.roster, client.keys(), timeout);
  target.socket = client.socket();
  target.round_trip = view.round_trip;
  std::erase_if(target.servers, [&](const Member& member) { return !view.answered(member.id()); });
  for (const Member& member : target.servers) target.sites.insert(member.site);
  return target;
}

std::optional<Duration> half_width_of(const HostRecord& host, const ClusterView& view) {
  const auto& last = host.last.half_width;
  const Troubles& troubles = host.verdict.troubles;
  const bool aged =
      host.has_left() || troubles.has(Trouble::silent) ||
      (troubles.has(Trouble::wide) && last < host.last.card.limit() && !host.last.card.wide);
  if (!last || !aged) return last;
  return *last + std::chrono::ceil<Duration>(host.verdict.age * (view.drift_bound_ppm() / 1e6));
}

std::vector<std::string_view> states_of(const HostRecord& host) {
  if (auto names = host.verdict.troubles.names(); !names.empty()) {
    if (host.has_left()) names.emplace_back("left");
    return names;
  }
  if (host.verdict.troubles.any()) return {"unknown"};  // a later release's trouble
  return {host.has_left() ? "left" : "ok"};
}

std::vector<std::string> lost_sites(const Census& census, const Roster& roster) {
  std::vector<std::string> lost;
  for (const std::string& site : sites_of(roster)) {
    if (roster.gives_time(id_of(site)) && !census.sites.contains(site)) lost.push_back(site);
  }
  return lost;
}

std::vector<SiteHosts> summarize_hosts(const Census& census, const Roster& roster) {
  // Hosts may claim any site, and each would be a row and a metric's label.
  constexpr SiteId kOthers = 0;
  std::map<SiteId, SiteHosts> by_id;
  for (const std::string& site : sites_of(roster)) by_id[id_of(site)].name = site;
  for (const std::string& site : lost_sites(census, roster)) by_id[id_of(site)].unknown = true;
  const auto row_of = [&](SiteId site) -> SiteHosts& {
    const auto known = by_id.find(site);
    return known != by_id.end() ? known->second
                                : by_id.try_emplace(kOthers, SiteHosts{"(unknown)"}).first->second;
  };
  for (const Spread& spread : census.spreads) row_of(spread.site).spread.widen_to(spread);
  for (const HostRecord& host : census.hosts) {
    auto& counts = row_of(host.last.site).in_trouble;
    for (size_t n = 0; n < counts.size(); ++n) {
      counts.at(n) += host.verdict.troubles.has(static_cast<Trouble>(n)) ? 1 : 0;
    }
  }
  auto sites = mapped(by_id, [](const auto& entry) { return entry.second; });
  std::ranges::sort(sites, {}, &SiteHosts::name);
  return sites;
}

std::vector<std::string> census_warnings(const Census& census, const Roster& roster) {
  std::vector<std::string> warnings;
  for (const std::string& site : lost_sites(census, roster)) {
    warnings.push_back(fmt::format(
        "site {} is lost: none of its servers answers, so the state of its hosts is unknown",
        site));
  }
  if (!census.unanswered.empty()) {
    warnings.push_back(
        fmt::format("no full list of hosts from {}, so some may be missed or misjudged",
                    fmt::join(census.unanswered, ", ")));
  }
  if (!census.starting.empty()) {
    warnings.push_back(fmt::format("{} started just now, so the list of hosts is not yet complete",
                                   fmt::join(census.starting, ", ")));
  }
  if (!census.full.empty()) {
    warnings.push_back(fmt::format(
        "no room for more hosts at {}; lower their `host_expiry_s`, or run `spanclock hosts "
        "--forget-silent`",
        fmt::join(census.full, ", ")));
  }
  return warnings;
}

std::vector<std::string> host_warnings(const Census& census, const ClusterView& view) {
  Census gaps{.unanswered = census.unanswered,
              .sites = census.sites,
              .full = census.full,
              .starting = census.starting};
  std::erase_if(gaps.unanswered, [&](const auto& name) { return !view.answered(id_of(name)); });
  std::vector<std::string> warnings = census_warnings(gaps, view.roster);
  for (const auto& [server, host] : census.missed_by) {
    if (!view.answered(id_of(server))) continue;
    warnings.push_back(fmt::format(
        "{} doesn't reach hosts such as {}, which so have no server to spare; check the network "
        "and the firewall",
        server, host));
  }
  for (size_t n = 0; n < kTroubleNames.size(); ++n) {
    size_t count = 0;
    std::vector<std::string_view> named;
    for (const HostRecord& host : census.hosts) {
      if (host.verdict.troubles.has(static_cast<Trouble>(n)) && ++count <= kNamedHosts)
        named.emplace_back(host.last.card.name);
    }
    if (count == 0) continue;
    warnings.push_back(fmt::format("{}: {} host(s), {}{}; see `spanclock hosts`",
                                   kTroubleNames.at(n), count,
                                   count > kNamedHosts ? "such as " : "", fmt::join(named, ", ")));
  }
  const auto is_unserved = [](const HostRecord& host) {
    return is_before(host.last.card.version, kOldestServedAgent);
  };
  if (const auto old = std::ranges::find_if(census.hosts, is_unserved); old != census.hosts.end()) {
    warnings.push_back(fmt::format(
        "servers of this release give no time to agents from before {}, such as that of {}; "
        "upgrade them",
        kOldestServedAgent, old->last.card.name));
  }
  return warnings;
}

Json host_json(const HostRecord& host, const ClusterView& view) {
  const HostCard& card = host.last.card;
  return {{"name", card.name},
          {"site", card.site},
          {"address", host.last.from.text()},
          {"half_width_ns", ns_or_null(half_width_of(host, view))},
          {"state", states_of(host).front()},
          {"troubles", host.verdict.troubles.names()},
          {"oscillator",
           {{"against_servers", rate_json(host.last.rate.to_servers)},
            {"out_of_bound", card.bad_oscillator}}},
          {"heard_ago_ns", host.verdict.age.count()},
          {"version", card.version},
          {"key_generation", host.last.key},
          {"newest_key_generation", card.newest_key},
          {"id", fmt::format("{:016x}", card.id)}};
}

Json status_json(const ClusterView& view, const Census& census) {
  Json json = status_json(view);
  for (const std::string& warning : host_warnings(census, view))
    json["warnings"].push_back(warning);
  json["hosts"] = {{"in_trouble", census.hosts.size()},
                   {"sites", mapped(summarize_hosts(census, view.roster), site_json)}};
  json["oscillators"] = fleet_rates_json(view, census);
  return json;
}

}  // namespace sc
