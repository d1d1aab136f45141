#include "programs/cli/placements.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "programs/cli/output.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

std::string label_of(const Placement& placement) {
  std::vector<std::string> changes;
  if (!placement.places.empty()) changes.emplace_back("coordinates");
  if (const auto& favoured = placement.favoured)
    changes.push_back((favoured->name.empty() ? "no site" : favoured->name) + " favoured");
  return fmt::format("with {}", fmt::join(changes, " and "));
}

std::string flag_of(const Place& place, bool guessed) {
  std::string value =
      guessed ? place.site + ",LAT,LON"
              : fmt::format("{},{},{}", place.site, place.latitude / 1e6, place.longitude / 1e6);
  if (place.radius_m != Place{}.radius_m) value += fmt::format(",{}", place.radius_m);
  return " --place " + shell_word(value);
}

std::string command_for(const Placement& placement) {
  std::string command = "spanclock settings set";
  for (const Place& place : placement.places) command += flag_of(place, placement.guessed);
  if (!placement.favoured) return command;
  const auto& [name, sites] = *placement.favoured;
  if (name.empty()) return command + " --anchor-all-sites";
  return command + " --anchor-sites " + shell_word(fmt::format("{}", fmt::join(sites, ",")));
}

bool changes_nothing(const Placement& placement) {
  return placement.places.empty() && !placement.favoured;
}

bool guesses_trips(const Geography& geography) {
  return std::ranges::any_of(geography.pairs, &SitePair::guessed);
}

bool knows_all(const SiteWaits& waits) {
  return std::ranges::all_of(waits,
                             [](const auto& site) { return site.second.cluster().has_value(); });
}

Row cells_of(const Placement& placement, Scope scope) {
  return mapped(placement.waits, [&](const auto& site) -> std::string {
    if (const auto& wait = site.second[scope]) return duration_text(*wait);
    return scope == Scope::cluster ? "?" : "-";
  });
}

// A scope has a row for each placement that changes it.
std::string waits_table(const std::vector<Placement>& all) {
  std::vector<Row> rows;
  const auto add = [&](std::string label, Row cells) {
    cells.insert(cells.begin(), std::move(label));
    rows.push_back(std::move(cells));
  };
  add("MEDIAN COMMIT WAIT", mapped(all.front().waits, [](const auto& site) { return site.first; }));
  for (const Scope scope : {Scope::site, Scope::region, Scope::cluster}) {
    Row unchanged = cells_of(all.front(), scope);
    if (unchanged == Row(unchanged.size(), "-")) continue;
    add(fmt::format("in the {}'s scope", name_of(scope)), unchanged);
    for (const Placement& placement : all | std::views::drop(1)) {
      const Row cells = cells_of(placement, scope);
      if (cells != unchanged) add("  " + label_of(placement), cells);
      if (!placement.favoured) unchanged = cells;
    }
  }
  return table_text(rows);
}

// One that has both coordinates and a favourite takes the commands of each.
std::string commands_table(const std::vector<Placement>& all) {
  std::vector<Row> rows;
  for (const Placement& placement : all) {
    if (placement.places.empty() == placement.favoured.has_value())
      rows.push_back({label_of(placement), command_for(placement)});
  }
  return rows.empty() ? "" : '\n' + table_text(rows);
}

}  // namespace

bool is_measured(const Placement& placement, const Geography& geography) {
  return knows_all(placement.waits) && !placement.guessed && !guesses_trips(geography);
}

std::string placements_text(const std::vector<Placement>& all, const Geography& geography) {
  std::string notes;
  if (all.back().guessed) {
    notes +=
        "What coordinates gain is a guess. For the true figures, give each site's to\n"
        "`spanclock status --commit-waits --place SITE,LAT,LON`, which changes nothing.\n";
  }
  if (guesses_trips(geography))
    notes += "Some round trips are guessed from coordinates, so waits may be off by half.\n";
  if (!knows_all(all.front().waits)) notes += "A wait of ? lacks a round trip between sites.\n";
  return waits_table(all) + commands_table(all) + (notes.empty() ? "" : '\n' + notes);
}

Json placements_json(const std::vector<Placement>& all, const Geography& geography) {
  return mapped(all, [&](const Placement& placement) {
    Json sites = Json::array();
    for (const auto& [site, waits] : placement.waits) {
      Json& json = sites.emplace_back(Json{{"name", site}});
      for (const Scope scope : kScopes)
        json[fmt::format("{}_ns", name_of(scope))] = ns_or_null(waits[scope]);
    }
    const auto& favoured = placement.favoured;
    return Json{{"command", changes_nothing(placement) ? Json() : Json(command_for(placement))},
                {"adds_coordinates", !placement.places.empty()},
                {"favours", favoured ? Json(favoured->sites) : Json()},
                {"guessed", placement.guessed || guesses_trips(geography)},
                {"sites", sites}};
  });
}

std::string wait_range_text(const SiteWaits& waits) {
  std::vector<Duration> known;
  for (const auto& [site, scopes] : waits) {
    if (const auto& wait = scopes.cluster()) known.push_back(*wait);
  }
  if (known.empty()) return "";
  const std::string least = duration_text(std::ranges::min(known));
  const std::string most = duration_text(std::ranges::max(known));
  return least == most ? least : fmt::format("{} to {}", least, most);
}

}  // namespace sc::cli
