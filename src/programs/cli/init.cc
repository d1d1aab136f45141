#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "platform/config/layout.h"
#include "programs/cli/advice.h"
#include "programs/cli/fields.h"
#include "programs/cli/placements.h"
#include "programs/cli/status_text.h"
#include "protocol/recovery/decision.h"
#include "tools/admin/outages.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

Description describe(const InitOptions& options) {
  if (!options.description.empty()) {
    if (!options.servers.empty() || !options.zones.empty() || options.settings != SettingsFlags{}) {
      stop(ExitCode::bad_input,
           "--from excludes the flags for servers and settings; put those in the file");
    }
    return or_reject(load_description(options.description));
  }
  if (options.servers.empty()) {
    stop(ExitCode::bad_input,
         "name the servers, with --server NAME,SITE,HOST for each, or with --from FILE");
  }
  Description description{.sites = options.settings.host_sites};
  for (const std::string& text : options.servers) {
    description.roster.members.push_back(parse_server(text, description.host_names));
    description.sites.push_back(description.roster.members.back().site);
  }
  std::ranges::sort(description.sites);
  description.sites.erase(std::ranges::unique(description.sites).begin(), description.sites.end());
  const SettingsEdit edit = parse_settings(options.settings);
  edit.apply(description.roster.settings);
  check_known(edit.sites, description.sites);
  or_reject(validate(description.roster));
  description.zones = parse_zones(options.zones, description.roster);
  return description;
}

// Not part of `validate`, by which rosters that are stored already must go on opening.
void check_startable(const Description& description) {
  const Roster& roster = description.roster;
  or_reject(check_reach(roster.members));
  check_references(roster.settings.utc_references, roster);
  for (const Member& member : roster.members) or_reject(check_name(member.name));
  for (const Region& region : roster.settings.regions) or_reject(check_name(region.name));
  for (const std::string& site : description.sites) or_reject(check_name(site));
  if (roster.any_site_gives_time()) return;
  stop(ExitCode::bad_input,
       "no site could give time, since that takes two servers in one site; give a site three or, "
       "to believe a single server, declare its site with --unmasked-site SITE (in a file, "
       "`unmasked_sites` under [settings])");
}

Geography expected_geography(const InitOptions& options, const Description& description) {
  Geography given;
  for (const SitePair& pair : mapped(options.round_trips, parse_round_trip)) {
    check_known({pair.site_a, pair.site_b}, description.sites);
    if (pair.site_a == pair.site_b) {
      given.local_trips[pair.site_a] = {pair.round_trip, pair.round_trip};
    } else {
      given.pairs.push_back(pair);
    }
  }
  or_reject(check_floors(description.roster.settings, given.pairs));
  given.pairs = expected_pairs(description.roster, given.pairs);
  return given;
}

void print_files(const Layout& layout, const Description& description, const Geography& geography,
                 const std::vector<std::string>& warnings) {
  Json json{{"dir", layout.folder()}, {"admin_config", layout.admin_config()}};
  for (const Member& member : description.roster.members) {
    Json server = member_json(member);
    server["config"] = layout.server_config(member.name);
    json["servers"].push_back(server);
  }
  for (const std::string& site : description.sites) {
    json["sites"].push_back({{"name", site}, {"agent_config", layout.agent_config(site)}});
  }
  json["commit_waits"] = placements_json(placements(description.roster, geography), geography);
  json["holdover_ns"] = holdover(description.roster.settings).count();
  json["era_wait_ns"] = least_wait_for_era(description.roster.settings).count();
  json["warnings"] = warnings;
  print_json(json);
}

void print_next_steps(const Layout& layout, const Description& description,
                      const Geography& geography) {
  say("Wrote a new cluster to {}:\n", layout.folder().native());
  std::vector<Row> rows;
  rows.reserve(description.roster.members.size() + description.sites.size() + 2);
  for (const Member& member : description.roster.members) {
    rows.push_back({"  servers/" + file_name(member.name) + "/",
                    "for the server at " + member.address.text()});
  }
  for (const std::string& site : description.sites) {
    rows.push_back({"  hosts/" + file_name(site) + "/", "for every host in site " + site});
  }
  rows.push_back({"  admin.toml, admin.keys", "for administrators"});
  rows.push_back({"  cluster.keys", "the source of all other keys: keep it secret, and backed up"});
  print(table_text(rows));
  say("\nHoldover: {}.\nEra wait: {}.\n"
      "A lower --refuse-ms shortens both. It can't be changed once the cluster has run.",
      holdover_text(description.roster.settings), era_wait_text(description.roster.settings));
  if (!geography.pairs.empty()) say("\nGeography: {}.", limit_text(geography.pairs.front()));
  const auto all = placements(description.roster, geography);
  print('\n' + placements_text(all, geography));
  if (!is_measured(all.front(), geography))
    say("`init --round-trip SITE,SITE,MS` takes measured ones, and once the cluster runs,\n"
        "`spanclock status --commit-waits` measures those between servers.");
  say("\nNext:\n"
      "  1. Copy each server's folder to its machine, and run: spanclock-server --config "
      "server.toml\n"
      "  2. Copy each site's folder to its hosts, and run: spanclock-agent --config agent.toml\n"
      "  3. Begin the cluster's time: spanclock found --config {0}\n"
      "  4. Check: spanclock status --config {0}\n"
      "To take steps 1 and 2 under systemd, see deployment.md in the manual.",
      shell_word(layout.admin_config().native()));
}

// The keys are written first, and only a folder that is in use can be refused.
void write_cluster(const Layout& layout, const Description& description, LayoutOptions options) {
  std::error_code unreadable;
  const bool used = !is_empty(layout.folder(), unreadable) && !unreadable;
  const bool had_keys = exists(layout.cluster_keys(), unreadable);
  const Result<> written = lay_out_cluster(layout, description, std::move(options));
  if (written) return;
  if (!had_keys && exists(layout.cluster_keys(), unreadable))
    stop(own_failure(), "{}\nSome files were written. Delete them before you repeat it",
         written.error());
  throw Stop(used ? ExitCode::failed : ExitCode::bad_input, written.error());
}

}  // namespace

void run_init(const InitOptions& options) {
  const Description description = describe(options);
  check_startable(description);
  const Geography geography = expected_geography(options, description);
  const Layout layout(options.dir);
  const auto chronyd = Address::parse(options.chronyd);
  if (!chronyd || !chronyd->is_loopback() || chronyd->port == 0)
    stop(ExitCode::bad_input, "--chronyd takes a loopback address, as 127.0.0.1:323");
  const auto name_chronyd = [&](ServerConfig& server) {
    if (has(description.roster.settings.utc_references, server.self.name)) server.chronyd = chronyd;
  };
  write_cluster(layout, description,
                {.expose_http = options.expose_http, .adjust_server = name_chronyd});
  auto warnings = placement_warnings(description.roster);
  std::ranges::move(zone_warnings(description.roster, description.zones),
                    std::back_inserter(warnings));
  std::ranges::move(geography_warnings(description.roster, geography.pairs),
                    std::back_inserter(warnings));
  if (options.json) {
    print_files(layout, description, geography, warnings);
  } else {
    print_next_steps(layout, description, geography);
  }
  for (const std::string& warning : warnings) warn(warning);
}

}  // namespace sc::cli
