#include "cli/status_text.h"

#include <fmt/format.h>

#include "admin/text.h"
#include "cli/output.h"

namespace sc::cli {
namespace {

std::string summary_text(const ClusterView& view) {
  const Member* steerer = view.steerer();
  std::vector<Row> rows{
      {"steerer",
       steerer != nullptr ? fmt::format("{} in site {}", steerer->name, steerer->site) : "NONE"},
      {"epoch", std::to_string(view.epoch())},
      {"servers", fmt::format("{} of {} answer; a majority is {}", view.statuses.size(),
                              view.roster.members.size(), view.majority())},
      {"drift bound", fmt::format("{:.0f} ppm", view.drift_bound_ppm())}};
  if (const auto pairs = measured_pairs(view); !pairs.empty()) {
    rows.push_back({"geography", limit_text(pairs.front())});
  }
  return table_text(rows);
}

std::string sites_text(const ClusterView& view) {
  std::vector<Row> rows{{"SITE", "ANCHOR", "SERVING", "HALF-WIDTH", "= GEOGRAPHY", "+ FRAME AGE",
                         "+ TAKEOVER", "+ HOP", "+ POLL AGE", "+ RECOVERY"}};
  for (const SiteSummary& site : summarize_sites(view)) {
    Row& row =
        rows.emplace_back(Row{site.name, site.anchor != nullptr ? site.anchor->name : "-",
                              fmt::format("{} of {}", site.serving, site.servers),
                              site.half_width ? duration_text(*site.half_width) : "no time"});
    if (!site.half_width) continue;
    for (const auto& [name, part] : named_parts(site.parts))
      row.push_back("  " + duration_text(part));
  }
  return table_text(rows);
}

std::string state_text(const ClusterView& view, const Member& member) {
  const ServerStatus* status = view.status_of(member.id());
  std::string state = status != nullptr ? name_of(status->standing) : "UNREACHABLE";
  std::ranges::replace(state, '_', ' ');
  return view.anchor_of(member.site_id()) == &member ? state + ", anchor" : state;
}

std::string servers_text(const ClusterView& view) {
  std::vector<Row> rows{{"SERVER", "SITE", "STATE", "EPOCH", "HALF-WIDTH", "CLOCK FAULTS"}};
  for (const Member& member : view.roster.members) {
    Row& row = rows.emplace_back(Row{member.name, member.site, state_text(view, member)});
    if (const ServerStatus* status = view.status_of(member.id())) {
      row.insert(row.end(), {std::to_string(status->epoch),
                             status->span ? duration_text(status->span->half_width()) : "no time",
                             std::to_string(status->clock_faults)});
    }
  }
  return table_text(rows);
}

}  // namespace

std::string waits_text(const ClusterView& view) {
  std::string text;
  for (const auto& [wait, servers] : summarize_waits(view)) {
    std::vector<Row> rows{{"WAITING", wait.why}};
    if (!servers.empty()) {
      rows.push_back({"  who", fmt::format("{}", fmt::join(servers, ", "))});
      rows.push_back({"  so far", duration_text(wait.so_far)});
    }
    if (wait.left) rows.push_back({"  left", duration_text(*wait.left)});
    rows.push_back({"  remedy", wait.remedy});
    text += '\n' + table_text(rows);
  }
  return text;
}

std::string limit_text(const SitePair& pair) {
  return fmt::format("{} and {} (round trip {}, {}) allow a half-width of {} at best", pair.site_a,
                     pair.site_b, duration_text(pair.round_trip),
                     pair.floor > 0ns ? "floor " + duration_text(pair.floor) : "no floor",
                     duration_text(pair.least_half_width()));
}

std::string status_text(const ClusterView& view) {
  std::string text = fmt::format("{}{}\n{}\n{}", summary_text(view), waits_text(view),
                                 sites_text(view), servers_text(view));
  const auto warnings = summarize_warnings(view);
  if (!warnings.empty()) text += fmt::format("\nwarning: {}\n", fmt::join(warnings, "\nwarning: "));
  return text;
}

}  // namespace sc::cli
