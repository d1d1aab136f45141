#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "cli/advice.h"
#include "cli/fields.h"
#include "cli/status_text.h"
#include "config/layout.h"
#include "config/suggest.h"

namespace sc::cli {
namespace {

Result<> check_known(const std::vector<std::string>& named, const Description& description) {
  for (const std::string& site : named) {
    if (std::ranges::count(description.sites, site) > 0) continue;
    return fail("no site is named '{}'; {}", site, suggest(site, description.sites));
  }
  return {};
}

Result<Description> describe(const InitOptions& options) {
  if (!options.description.empty()) {
    if (!options.servers.empty() || options.settings != SettingsFlags{}) {
      return fail("--from excludes the flags for servers and settings; put those in the file");
    }
    return load_description(options.description);
  }
  if (options.servers.empty()) {
    return fail("name the servers, with --server NAME,SITE,HOST for each, or with --from FILE");
  }
  Description description{.sites = options.settings.host_sites};
  for (const std::string& text : options.servers) {
    const auto member = parse_server(text, description.host_names);
    if (!member) return tl::unexpected(member.error());
    description.roster.members.push_back(*member);
    description.sites.push_back(member->site);
  }
  std::ranges::sort(description.sites);
  description.sites.erase(std::ranges::unique(description.sites).begin(), description.sites.end());
  const auto edit = parse_settings(options.settings);
  if (!edit) return tl::unexpected(edit.error());
  edit->apply(description.roster.settings);
  auto sound = check_known(edit->sites, description);
  if (sound) sound = validate(description.roster);
  return sound.map([&] { return description; });
}

// Not part of `validate`, by which rosters that are stored already must go on opening.
Result<> check_startable(const Description& description) {
  auto sound = check_reach(description.roster.members);
  if (sound)
    sound = check_references(description.roster.settings.utc_references, description.roster);
  for (const Member& member : description.roster.members) {
    if (sound) sound = check_name(member.name);
  }
  for (const Region& region : description.roster.settings.regions) {
    if (sound) sound = check_name(region.name);
  }
  for (const std::string& site : description.sites) {
    if (sound) sound = check_name(site);
  }
  if (sound && !description.roster.any_site_gives_time()) {
    return fail(
        "no site could give time, since that takes two servers in one site; give a site three or, "
        "to believe a single server, declare its site with --unmasked-site SITE (in a file, "
        "`unmasked_sites` under [settings])");
  }
  return sound;
}

Result<std::vector<SitePair>> geography(const InitOptions& options,
                                        const Description& description) {
  std::vector<SitePair> measured;
  for (const std::string& text : options.round_trips) {
    const auto pair = parse_round_trip(text);
    if (!pair) return tl::unexpected(pair.error());
    if (auto known = check_known({pair->site_a, pair->site_b}, description); !known) {
      return tl::unexpected(known.error());
    }
    measured.push_back(*pair);
  }
  return check_floors(description.roster.settings, measured).map([&] {
    return expected_pairs(description.roster, measured);
  });
}

void print_files(const Layout& layout, const Description& description,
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
  json["warnings"] = warnings;
  print_json(json);
}

void print_next_steps(const Layout& layout, const Description& description,
                      const std::vector<SitePair>& pairs) {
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
  if (!pairs.empty()) {
    say("\nGeography: {}.", limit_text(pairs.front()));
  } else if (description.sites.size() > 1) {
    say("\nGeography: unknown. With no coordinates, 5 ms holds to about 18 ms of round trip "
        "between\nsites, and less if their local networks are slow.");
  }
  say("\nNext:\n"
      "  1. Copy each server's folder to its machine, and run: spanclock-server --config "
      "server.toml\n"
      "  2. Copy each site's folder to its hosts, and run: spanclock-agent --config agent.toml\n"
      "  3. Begin the cluster's time: spanclock found --config {0}\n"
      "  4. Check: spanclock status --config {0}\n"
      "To take steps 1 and 2 under systemd, see deployment.md in the manual.",
      shell_word(layout.admin_config().native()));
}

}  // namespace

ExitCode run_init(const InitOptions& options) {
  const auto description = describe(options);
  if (!description) return complain(ExitCode::bad_input, description.error());
  if (const auto startable = check_startable(*description); !startable) {
    return complain(ExitCode::bad_input, startable.error());
  }
  const auto pairs = geography(options, *description);
  if (!pairs) return complain(ExitCode::bad_input, pairs.error());
  const Layout layout(options.dir);
  const auto chronyd = Address::parse(options.chronyd);
  if (!chronyd || !chronyd->is_loopback() || chronyd->port == 0)
    return complain(ExitCode::bad_input, "--chronyd takes a loopback address, as 127.0.0.1:323");
  const auto name_chronyd = [&](ServerConfig& server) {
    if (has(description->roster.settings.utc_references, server.self.name))
      server.chronyd = chronyd;
  };
  if (const auto written = lay_out_cluster(layout, *description, {.adjust_server = name_chronyd});
      !written) {
    return complain(ExitCode::failed, written.error());
  }
  auto warnings = placement_warnings(description->roster);
  std::ranges::move(geography_warnings(description->roster, *pairs), std::back_inserter(warnings));
  if (options.json) {
    print_files(layout, *description, warnings);
  } else {
    print_next_steps(layout, *description, *pairs);
  }
  for (const std::string& warning : warnings) warn(warning);
  return ExitCode::ok;
}

}  // namespace sc::cli
