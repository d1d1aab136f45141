#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "platform/config/suggest.h"
#include "programs/cli/advice.h"
#include "programs/cli/fields.h"
#include "programs/cli/session.h"
#include "tools/admin/expected.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

void show(const Settings& settings, bool json) {
  if (json) {
    print_json(settings_json(settings));
    return;
  }
  std::vector<Row> rows{
      {"oscillator_ppm", std::to_string(settings.oscillator_ppm)},
      {"slew_ppm", std::to_string(settings.slew_ppm)},
      {"refuse_ms", in_ms(settings.refuse)},
      {"frame_ms", in_ms(settings.frame_period)},
      {"takeover_ms", in_ms(settings.takeover_after)},
      {"poll_ms", in_ms(settings.host_poll)},
      {"feature_level", std::to_string(settings.feature_level)},
      {"anchors_per_site", std::to_string(settings.anchors_per_site)},
      {"anchor_sites", settings.anchor_sites.empty()
                           ? "(all)"
                           : fmt::format("{}", fmt::join(settings.anchor_sites, ", "))}};
  for (const std::string& site : settings.host_sites) rows.push_back({"host_site", site});
  for (const std::string& site : settings.unmasked_sites) rows.push_back({"unmasked_site", site});
  for (const std::string& server : settings.utc_references)
    rows.push_back({"utc_reference", server});
  for (const auto& [name, sites] : settings.regions) {
    rows.push_back({"region", fmt::format("{}: {}", name, fmt::join(sites, ", "))});
  }
  for (const Place& place : settings.places) {
    rows.push_back(
        {"place", fmt::format("{}: {}, {}, within {} m", place.site, place.latitude / 1e6,
                              place.longitude / 1e6, place.radius_m)});
  }
  for (const auto& [a, b, floor] : settings.floors) {
    rows.push_back({"floor", fmt::format("{} to {}: {}", a, b, duration_text(floor))});
  }
  if (settings.floors_hold_on_all_paths) rows.push_back({"floors_hold_on_all_paths", "true"});
  for (const auto& [scope, half_width] : settings.expected_widths)
    rows.push_back({"expected_half_width_ms", fmt::format("{}: {}", scope, in_ms(half_width))});
  print(table_text(rows));
}

// The roster need not list a site that has only hosts, so an unknown name can't be an error.
void warn_of_unknown(std::vector<std::string> sites, const Roster& roster) {
  for (const std::string& site : std::set(sites.begin(), sites.end())) {
    if (std::ranges::count(roster.members, site, &Member::site) > 0 ||
        has(roster.settings.host_sites, site))
      continue;
    warn(fmt::format("no server is in site '{}'; unless it has hosts, check the spelling", site));
  }
}

// A misspelt site would be left out of its region in silence.
void check_region_sites(const Roster& wanted, const Settings& before) {
  std::vector<std::string> known = wanted.settings.host_sites;
  for (const Member& member : wanted.members) known.push_back(member.site);
  for (const Place& place : wanted.settings.places) known.push_back(place.site);
  for (const auto& [name, sites] : wanted.settings.regions) {
    for (const std::string& site : sites) {
      if (has(known, site) || before.region_of(id_of(site)) != nullptr) continue;
      stop(ExitCode::bad_input,
           "region '{}' names '{}', which has no server; check the spelling, or if it has only "
           "hosts, give its --host-site too",
           name, site);
    }
  }
}

// Those that the roster has already pass, so that they can be removed.
void check_new_names(const Roster& wanted, const Roster& before) {
  const auto names_in = [](const Roster& roster) {
    std::set<std::string> names = sites_of(roster);
    for (const Region& region : roster.settings.regions) names.insert(region.name);
    names.insert(roster.settings.unmasked_sites.begin(), roster.settings.unmasked_sites.end());
    return names;
  };
  const std::set<std::string> known = names_in(before);
  for (const std::string& name : names_in(wanted)) {
    if (!known.contains(name)) or_reject(check_name(name));
  }
}

// A misspelt site would stay unmasked in silence.
void check_withdrawals(const std::vector<std::string>& withdrawn, const Roster& roster) {
  for (const std::string& site : withdrawn) {
    if (!has(roster.settings.unmasked_sites, site) && roster.members_in(id_of(site)) == 0)
      stop(ExitCode::bad_input, "no site is named '{}'; {}", site,
           suggest(site, roster.settings.unmasked_sites));
  }
}

}  // namespace

void run_settings_show(const AdminOptions& options) {
  const ClusterView view = Session(options).only_read().achieve(Look{Survey::Extent::steerer});
  if (view.steerer() == nullptr)
    warn("no steerer is in office, so these settings may be out of date");
  show(view.roster.settings, options.json);
}

void run_settings_set(const SettingsOptions& options) {
  if (options.flags == SettingsFlags{})
    stop(ExitCode::bad_input, "name a setting; see `spanclock settings set --help`");
  const SettingsEdit edit = parse_settings(options.flags);
  Session session(options);
  const ClusterView view = session.achieve(Look{});
  // Settings are sent whole, so those that this release doesn't know would be lost.
  if (view.roster.settings.feature_level > kFeatureLevel) {
    stop(ExitCode::failed,
         "the cluster has settings that this release of `spanclock` doesn't know; upgrade it");
  }
  const auto edited = [&](const Roster& roster) {
    Settings settings = roster.settings;
    edit.apply(settings);
    return roster.with(std::move(settings));
  };
  Roster wanted = edited(view.roster);
  check_withdrawals(options.flags.no_unmasked_sites, view.roster);
  or_reject(validate_change(view.roster, wanted));
  check_new_names(wanted, view.roster);
  check_region_sites(wanted, view.roster.settings);
  check_references(options.flags.utc_references, wanted);
  for (const std::string& name : options.flags.no_regions) {
    if (std::ranges::count(view.roster.settings.regions, name, &Region::name) == 0) {
      warn(fmt::format("no region is named '{}'", name));
    }
  }
  for (const std::string& site : options.flags.no_host_sites) {
    if (!has(view.roster.settings.host_sites, site))
      warn(fmt::format("no host site is named '{}'", site));
  }
  // Only floors that rise are judged, so that wrong ones can be taken back one at a time.
  auto raised = measured_pairs(view);
  std::erase_if(raised, [&](const SitePair& pair) {
    return wanted.settings.floor(id_of(pair.site_a), id_of(pair.site_b)) <= pair.floor;
  });
  or_stop(check_floors(wanted.settings, raised));
  warn_of_unknown(edit.sites, wanted);
  wanted = edited(session.change(EditSettings{edit.apply}).roster);
  show(wanted.settings, options.json);
  if (wanted.settings.feature_level > view.roster.settings.feature_level)
    note("The feature level can't be lowered again.");
  warn_of_new_sources(view.roster, wanted);
  for (const auto& warning :
       geography_warnings(wanted, expected_pairs(wanted, measured_pairs(view)))) {
    warn(warning);
  }
}

}  // namespace sc::cli
