#include "platform/config/description.h"

#include <algorithm>
#include <cmath>

#include "common/time/rates.h"
#include "platform/config/fields.h"
#include "platform/config/suggest.h"

namespace sc {
namespace {

void check_sites(const Table& table, std::string_view key, const std::vector<std::string>& named,
                 const std::vector<std::string>& sites) {
  for (const std::string& site : named) {
    if (std::ranges::count(sites, site) != 0) continue;
    table.reject(
        key, fmt::format("names the unknown site {}; {}", toml_string(site), suggest(site, sites)));
  }
}

// Called after each entry, so that an error points at the entry that brought it.
void check_so_far(const Table& entry, const Roster& roster) {
  if (const auto sound = validate(roster); !sound) entry.reject("", sound.error());
}

void note_site(const Table& entry, std::string_view key, const std::string& site,
               std::vector<std::string>& sites) {
  if (std::ranges::count(sites, site) != 0 || sites.size() > kMostSites) return;
  if (const auto alike = std::ranges::find(sites, bare_name(site), bare_name);
      alike != sites.end()) {
    entry.reject(key, fmt::format("is {}, but an earlier entry has {}; spell one site one way",
                                  toml_string(site), toml_string(*alike)));
  }
  sites.push_back(site);
  if (sites.size() > kMostSites)
    entry.reject(key, fmt::format("is one site more than the limit of {}", kMostSites));
}

void read_site(const Table& entry, Description& description) {
  entry.require({"name"});
  const std::string site = read_name(entry, "name");
  note_site(entry, "name", site, description.sites);
  if (const auto place = read_place(entry, site))
    description.roster.settings.places.push_back(*place);
}

void read_floor(const Table& entry, Description& description) {
  entry.require({"between", "floor_ms"});
  const auto between = entry.texts("between");
  const auto floor = entry.duration("floor_ms", 1ms, 0, 1000);
  if (!between || !floor) return;
  if (between->size() != 2) {
    entry.reject("between", "must name two sites");
    return;
  }
  check_sites(entry, "between", *between, description.sites);
  description.roster.settings.floors.push_back({between->front(), between->back(), *floor});
}

void read_expected_widths(const Table& table, Settings& settings) {
  std::vector<std::string> scopes{"cluster", "site"};
  for (const Region& region : settings.regions) scopes.push_back(region.name);
  for (const std::string& scope : scopes) {
    if (const auto half_width = table.duration(scope, 1ms, 1, 250))
      settings.expected_widths.push_back({scope, *half_width});
  }
}

}  // namespace

std::string bare_name(std::string name) {
  std::erase_if(name, [](uint8_t byte) { return byte < 0x80 && std::isalnum(byte) == 0; });
  std::ranges::transform(name, name.begin(), [](uint8_t byte) { return std::tolower(byte); });
  return name;
}

Settings read_settings(const Table& table, const std::vector<std::string>& sites) {
  Settings settings;
  settings.oscillator_ppm =
      table.integer("oscillator_ppm", 1, kLargestPpm * 2 / 3).value_or(settings.oscillator_ppm);
  settings.slew_ppm =
      table.integer("slew_ppm", 1, kLargestPpm).value_or(usual_slew_ppm(settings.oscillator_ppm));
  if (settings.slew_ppm <= settings.oscillator_ppm) {
    table.reject("slew_ppm", fmt::format("must be more than oscillator_ppm ({}); raise it",
                                         settings.oscillator_ppm));
  }
  settings.refuse = table.duration("refuse_ms", 1ms, 1, 250).value_or(settings.refuse);
  settings.frame_period =
      table.duration("frame_ms", 1ms, 1, 10'000).value_or(settings.frame_period);
  settings.takeover_after =
      table.duration("takeover_ms", 1ms, 20, 60'000).value_or(settings.takeover_after);
  settings.host_poll = table.duration("poll_ms", 1ms, 1, 60'000).value_or(settings.host_poll);
  settings.anchor_sites = table.texts("anchor_sites").value_or(settings.anchor_sites);
  check_sites(table, "anchor_sites", settings.anchor_sites, sites);
  settings.anchors_per_site =
      table.integer("anchors_per_site", kFewestAnchorsPerSite, kMostAnchorsPerSite)
          .value_or(settings.anchors_per_site);
  settings.floors_hold_on_all_paths = table.flag("floors_hold_on_all_paths").value_or(false);
  if (const auto level = table.integer("feature_level", kDatedErasLevel, kFeatureLevel))
    settings.feature_level = settings.level_when_asked_for(*level);
  return settings;
}

std::vector<Region> read_regions(const Table& top, const std::vector<std::string>& sites) {
  std::vector<Region> regions;
  for (const Table& entry : top.tables("region")) {
    entry.require({"name", "sites"});
    Region region{read_name(entry, "name")};
    region.sites = entry.texts("sites").value_or(region.sites);
    check_sites(entry, "sites", region.sites, sites);
    regions.push_back(std::move(region));
    if (const auto sound = validate(regions); !sound) {
      entry.reject("", sound.error());
      break;
    }
  }
  return regions;
}

Result<Description> load_description(const Path& file) {
  const Table top = TRY(Table::load(file));
  Description description;
  Roster& roster = description.roster;
  top.require({"server"});
  for (const Table& entry : top.tables("server")) {
    roster.members.push_back(read_member(entry, description.host_names));
    if (const std::string zone = read_name(entry, "zone"); !zone.empty())
      description.zones[roster.members.back().name] = zone;
    note_site(entry, "site", roster.members.back().site, description.sites);
    if (roster.members.size() <= kMostServers + 1) check_so_far(entry, roster);
  }
  for (const Table& entry : top.tables("site")) {
    read_site(entry, description);
    check_so_far(entry, roster);
  }
  for (const Table& entry : top.tables("floor")) {
    read_floor(entry, description);
    check_so_far(entry, roster);
  }
  const Table table = top.table("settings");
  Settings settings = read_settings(table, description.sites);
  settings.places = std::move(roster.settings.places);
  settings.floors = std::move(roster.settings.floors);
  settings.regions = read_regions(top, description.sites);
  read_expected_widths(table.table("expected_half_width_ms"), settings);
  settings.utc_references = table.texts("utc_references").value_or(settings.utc_references);
  settings.unmasked_sites = table.texts("unmasked_sites").value_or(settings.unmasked_sites);
  check_sites(table, "unmasked_sites", settings.unmasked_sites, description.sites);
  for (const std::string& site : description.sites) {
    if (std::ranges::count(roster.members, site, &Member::site) == 0)
      settings.host_sites.push_back(site);
  }
  roster.settings = std::move(settings);
  check_so_far(table, roster);
  return top.finish(std::move(description));
}

}  // namespace sc
