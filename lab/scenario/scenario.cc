#include "scenario/scenario.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/vectors.h"
#include "platform/config/description.h"
#include "platform/config/fields.h"
#include "platform/os/files.h"
#include "scenario/fault_keys.h"

namespace sc::lab {
namespace {

constexpr int64_t kMostHosts = 10'000'000;
constexpr uint64_t kMostIsolations = 64;  // the bits of NodeSituation::isolated

void read_odds(const Table& table, const std::string& prefix, Path& path) {
  path.jitter = read_ms(table, prefix + "jitter_ms").value_or(path.jitter);
  path.loss = read_percent(table, prefix + "loss_percent").value_or(0);
  path.duplicate = read_percent(table, prefix + "duplicate_percent").value_or(0);
  path.replay = read_percent(table, prefix + "replay_percent").value_or(0);
}

Site read_site(const Table& table, const Scenario& scenario) {
  table.require({"name"});
  Site site{read_name(table, "name")};
  if (std::ranges::count(scenario.sites, site.name, &Site::name) != 0)
    table.reject("name", "is that of an earlier site; give each its own");
  site.servers = table.integer("servers", 0, kMostServers).value_or(0);
  site.hosts = table.integer("hosts", 0, kMostHosts).value_or(0);
  site.lan.delay = read_ms(table, "lan_delay_ms").value_or(site.lan.delay);
  read_odds(table, "lan_", site.lan);
  return site;
}

void read_sites(const Table& top, const std::vector<Table>& tables, Scenario& scenario) {
  uint64_t servers = 0;
  for (const Table& table : tables) {
    scenario.sites.push_back(read_site(table, scenario));
    if (const auto place = read_place(table, scenario.sites.back().name))
      scenario.settings.places.push_back(*place);
    servers += scenario.sites.back().servers;
    if (servers > kMostServers)
      table.reject("servers",
                   fmt::format("makes {} in all; the limit is {}", servers, kMostServers));
    if (scenario.sites.size() > kMostSites)
      table.reject("", fmt::format("too many sites; the limit is {}", kMostSites));
  }
  if (servers == 0) top.reject("site", "has no servers; give at least one site some");
}

bool joined(const Scenario& scenario, SiteIndex a, SiteIndex b) {
  return std::ranges::any_of(scenario.links, [&](const Link& link) {
    return std::minmax(link.between[0], link.between[1]) == std::minmax(a, b);
  });
}

void read_link(const Table& table, Scenario& scenario) {
  table.require({"delay_ms"});
  Link link{read_between(table, scenario)};
  const auto [a, b] = link.between;
  if (joined(scenario, a, b)) table.reject("between", "repeats an earlier link; keep one");
  read_odds(table, "", link.paths[0]);
  link.paths[1] = link.paths[0];
  const auto delays = read_delays(table).value_or(std::array<Duration, 2>{});
  link.paths[0].delay = delays[0];
  link.paths[1].delay = delays[1];
  const auto floor = table.duration("floor_ms", 1ms, 0, 1000);
  if (floor && a != b)
    scenario.settings.floors.push_back({scenario.sites[a].name, scenario.sites[b].name, *floor});
  scenario.links.push_back(link);
}

void require_links(const std::vector<Table>& site_tables, const Scenario& scenario) {
  for (SiteIndex b = 0; b < std::min(scenario.sites.size(), kMostSites); ++b) {
    for (SiteIndex a = 0; a < b; ++a) {
      if (joined(scenario, a, b)) continue;
      site_tables[b].reject("", fmt::format("sites {} and {} have no link; add a [[link]] for them",
                                            toml_string(scenario.sites[a].name),
                                            toml_string(scenario.sites[b].name)));
    }
  }
}

// Unless the file lists them, the sites of one server are unmasked.
void read_unmasked_sites(const Table& table, Scenario& scenario) {
  std::vector<std::string> lone;
  for (const Site& site : scenario.sites) {
    if (site.servers == 1) lone.push_back(site.name);
  }
  scenario.settings.unmasked_sites = table.texts("unmasked_sites").value_or(lone);
  for (const std::string& site : scenario.settings.unmasked_sites)
    site_named(table, "unmasked_sites", site, scenario);
  for (Site& site : scenario.sites)
    site.only_votes = site.servers == 1 && !has(scenario.settings.unmasked_sites, site.name);
  bool any = !table.has("unmasked_sites");
  for (SiteIndex site = 0; site < scenario.sites.size(); ++site) any |= gives_time(scenario, site);
  if (!any)
    table.reject("unmasked_sites",
                 "leaves no site that gives time; list one, or give one two servers");
}

void read_cluster_settings(const Table& table, Scenario& scenario) {
  std::vector<Place> places = std::move(scenario.settings.places);
  scenario.settings = read_settings(table, site_names(scenario));
  scenario.settings.places = std::move(places);
  read_unmasked_sites(table, scenario);
  scenario.first_counter = table.integer("first_counter", 1, kLargestDuration.count()).value_or(1);
  for (const Site& site : scenario.sites) {
    if (site.servers == 0 && std::ranges::count(scenario.settings.anchor_sites, site.name) != 0)
      table.reject("anchor_sites", "names a site with no servers; take it off the list");
  }
}

Clocks read_clocks(const Table& table) {
  return {table.number("drift_ppm", 0, 100'000).value_or(0),
          static_cast<DriftPattern>(
              table.choice("pattern", {"uniform", "extremes", "flip"}).value_or(0)),
          table.duration("wall_error_ms", 1ms, 0, 1e12).value_or(0s)};
}

Load read_load(const Table& table) {
  return {.stamps_per_s = table.number("stamps_per_s", 0, 1e10).value_or(0),
          .zipf = table.number("zipf", 0, 100).value_or(0),
          .commit_wait = read_percent(table, "commit_wait_percent").value_or(0),
          .scopes = table.flag("scopes").value_or(false),
          .remote_reads_per_s = table.number("remote_reads_per_s", 1e-3, 1e6).value_or(0),
          .remote_timeout = table.duration("remote_timeout_ms", 1ms, 1e-3, 1e9).value_or(1s)};
}

std::shared_ptr<const Recording> read_trace(const Table& table, const std::vector<Site>& sites) {
  const auto path = table.path("trace");
  if (!path) return nullptr;
  auto recording = read_file(*path).and_then(Recording::parse);
  if (!recording) {
    table.reject("trace", fmt::format("can't be used: {}", recording.error()));
    return nullptr;
  }
  for (SiteIndex site = 0; site < sites.size(); ++site) {
    if (sites[site].hosts == 0 || sites[site].servers == 0) continue;
    if (const auto covered = recording->covers(site, sites[site].servers); !covered) {
      table.reject("trace", fmt::format("can't stand for site {}: {}; both count from 0",
                                        toml_string(sites[site].name), covered.error()));
    }
  }
  return std::make_shared<const Recording>(std::move(*recording));
}

Machines read_machines(const Table& table, const std::vector<Site>& sites) {
  const Machines usual;
  const auto cost = [&](std::string_view key) { return table.duration(key, 1us, 0, 1e6); };
  const auto count = [&](std::string_view key, int64_t most, uint32_t otherwise) {
    return static_cast<uint32_t>(table.integer(key, 1, most).value_or(otherwise));
  };
  return {.server_cores = count("server_cores", 256, usual.server_cores),
          .reply_cost = cost("reply_us").value_or(usual.reply_cost),
          .control_cost = cost("control_us").value_or(usual.control_cost),
          .queue_packets = count("queue_packets", 1'000'000, usual.queue_packets),
          .fsync = read_ms(table, "fsync_ms").value_or(usual.fsync),
          .start_spread =
              table.duration("start_spread_ms", 1ms, 0, 30'000).value_or(usual.start_spread),
          .sampled_stamps_per_s =
              table.number("sampled_stamps_per_s", 0, 1e10).value_or(usual.sampled_stamps_per_s),
          .packet_cost = cost("packet_us").value_or(usual.packet_cost),
          .trace = read_trace(table, sites),
          .parallel = table.flag("parallel")};
}

std::vector<KnownWidth> read_known_widths(const Table& table) {
  std::vector<KnownWidth> kinds;
  for (const std::string& name : table.texts("too_wide").value_or(std::vector<std::string>{})) {
    if (const auto* found = std::ranges::find(kKnownWidths, name); found != kKnownWidths.end()) {
      kinds.push_back(static_cast<KnownWidth>(found - kKnownWidths.begin()));
    } else if (std::ranges::count(kMendedWidths, name) == 0) {
      table.reject("too_wide", fmt::format("names no known kind of width; choose from {}",
                                           fmt::join(kKnownWidths, ", ")));
    }
  }
  return kinds;
}

Expect read_expect(const Table& table, const Scenario& scenario) {
  if (table.flag("network_limit").value_or(false) && !table.flag("leeway").value_or(false))
    table.reject("network_limit", "binds only what the leeway binds; add `leeway = true`");
  for (const char* key : {"site_headline_half_width_ms", "region_headline_half_width_ms"}) {
    if (table.has(key) && !scenario.load.scopes)
      table.reject(key, "needs reads in that scope; add `scopes = true` to [load]");
  }
  if (table.has("favoured_commit_wait_ms") && scenario.settings.anchor_sites.empty())
    table.reject("favoured_commit_wait_ms", "needs `anchor_sites` in [settings]");
  return {read_ms(table, "max_half_width_ms"),
          read_ms(table, "headline_half_width_ms"),
          read_ms(table, "median_half_width_ms"),
          table.duration("max_recovery_s", 1s, 0, kLongestRunSeconds),
          table.integer("max_takeovers", 0, kLargestDuration.count()),
          read_ms(table, "recovered_ms").value_or(Expect{}.recovered),
          read_ms(table, "final_half_width_ms"),
          read_ms(table, "max_utc_offset_ms"),
          table.flag("settled").value_or(false),
          table.duration("max_stall_s", 1s, 0, kLongestRunSeconds),
          table.flag("leeway").value_or(false),
          table.number("calm_width_factor", 0, 1e9),
          read_ms(table, "site_headline_half_width_ms"),
          read_ms(table, "region_headline_half_width_ms"),
          table.flag("network_limit").value_or(false),
          read_known_widths(table),
          read_ms(table, "favoured_commit_wait_ms"),
          table.flag("listed_doubts").value_or(false)};
}

void read_faults(const Table& top, Scenario& scenario) {
  uint64_t isolations = 0;  // of repeating faults; single ones seldom overlap
  for (const Table& table : top.tables("fault")) {
    const Fault& fault = scenario.faults.emplace_back(read_fault(table, scenario));
    const uint64_t overlap = most_at_once(fault, scenario.duration);
    if (fault.action == Action::isolate) isolations += overlap - 1;
    if (isolations >= kMostIsolations ||
        (fault.action == Action::add_server && overlap > kMostServers))
      table.reject("every_s", "puts too many of these faults in force at once; raise it");
  }
}

Result<Scenario> read_scenario(const Table& top, const std::string& file_name) {
  top.require({"duration_s", "site"});
  Scenario scenario;
  scenario.name = top.text("name").value_or(std::filesystem::path(file_name).stem());
  scenario.duration = top.duration("duration_s", 1s, 0.1, kLongestRunSeconds).value_or(1s);
  scenario.seed = top.integer("seed", 0, std::numeric_limits<int64_t>::max()).value_or(1);
  const std::vector<Table> site_tables = top.tables("site");
  read_sites(top, site_tables, scenario);
  read_cluster_settings(top.table("settings"), scenario);
  scenario.settings.regions = read_regions(top, site_names(scenario));
  for (const Table& table : top.tables("link")) read_link(table, scenario);
  scenario.clocks = read_clocks(top.table("clocks"));
  scenario.load = read_load(top.table("load"));
  scenario.machines = read_machines(top.table("machines"), scenario.sites);
  scenario.expect = read_expect(top.table("expect"), scenario);
  for (const Table& table : top.tables("limit"))
    scenario.limits.push_back(read_width_limit(table, scenario));
  read_faults(top, scenario);
  size_t servers = 0;
  for (const Site& site : scenario.sites) servers += site.servers;
  scenario.utc = read_utc_plan(top.table("utc"), servers);
  // A misspelt [[link]] is better reported as that.
  if (top.finish()) require_links(site_tables, scenario);
  return top.finish(std::move(scenario));
}

}  // namespace

// A site that gives no time asks the servers of other sites, which need not be in its region.
PerScope<ScopeId> stamped_scopes(const Scenario& scenario, SiteIndex site) {
  if (!scenario.load.scopes || !gives_time(scenario, site)) return {{kClusterScope}};
  return scenario.settings.scopes_of(id_of(scenario.sites[site].name));
}

Result<Scenario> load_scenario(const std::string& path) {
  return Table::load(path).and_then([&](const Table& top) { return read_scenario(top, path); });
}

Result<Scenario> parse_scenario(std::string_view text, const std::string& file_name) {
  return Table::parse(text, file_name).and_then([&](const Table& top) {
    return read_scenario(top, file_name);
  });
}

}  // namespace sc::lab
