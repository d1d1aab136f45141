#include "programs/cli/status_text.h"

#include <fmt/format.h>

#include "programs/cli/output.h"
#include "programs/cli/placements.h"
#include "tools/admin/oscillators.h"
#include "tools/admin/outages.h"
#include "tools/admin/scopes.h"
#include "tools/admin/text.h"
#include "tools/admin/utc.h"
#include "tools/admin/verdicts.h"

namespace sc::cli {
namespace {

std::string arrivals_text(const ClusterView& view) {
  std::vector<std::string> others;
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status != nullptr && !status->knows_wall_rate) others.push_back(member.name);
  }
  if (others.empty()) return "dated by the kernel's rate";
  if (others.size() == view.statuses.size()) return "dated with room for any slew";
  return fmt::format("dated with room for any slew on {}", fmt::join(others, ", "));
}

std::string summary_text(const ClusterView& view, const Census& census) {
  const Member* steerer = view.steerer();
  std::vector<Row> rows{
      {"steerer",
       steerer != nullptr ? fmt::format("{} in site {}", steerer->name, steerer->site) : "NONE"},
      {"epoch", std::to_string(view.epoch())},
      {"era", view.era().id != 0 ? std::to_string(view.era().id) : "NONE"},
      {"servers", fmt::format("{} of {} answer; a majority is {}", view.statuses.size(),
                              view.roster.members.size(), view.majority())},
      {"drift bound", fmt::format("{:.0f} ppm", view.drift_bound_ppm())},
      {"holdover", holdover_text(view.roster.settings)},
      {"era wait", era_wait_text(view.roster.settings)}};
  if (const auto cut = scopes_in_a_cut(view)) {
    rows.push_back({"still steered", fmt::format("{}", fmt::join(cut->steered, ", "))});
    rows.push_back({"widening", fmt::format("{}", fmt::join(cut->widening, ", "))});
    rows.push_back({"on hold", "changes of members and settings"});
  }
  auto pairs = measured_pairs(view);
  std::erase_if(pairs, [](const SitePair& pair) { return pair.floor_is_beaten(); });
  if (!pairs.empty()) rows.push_back({"geography", limit_text(pairs.front())});
  if (const std::string waits = wait_range_text(estimate_waits(view.roster, geography_of(view)));
      !pairs.empty() && !waits.empty())
    rows.push_back({"commit wait", waits + " while nothing fails; see `status --commit-waits`"});
  if (const std::string rates = fleet_rates_text(view, census); !rates.empty())
    rows.push_back({"oscillators", rates});
  rows.push_back({"arrivals", arrivals_text(view)});
  if (const UtcSummary utc = summarize_utc(view); !utc.references.empty()) {
    rows.push_back({"UTC", utc.offset ? "cluster time " + offset_text(*utc.offset) : "UNKNOWN"});
  }
  return table_text(rows);
}

// A table of half-widths and their parts, after two columns of its own.
class WidthTable {
 public:
  WidthTable(std::string first, std::string second)
      : rows_{{std::move(first), std::move(second), "SERVING", "HALF-WIDTH", "= GEOGRAPHY",
               "+ FRAME AGE", "+ TAKEOVER", "+ HOP", "+ POLL AGE", "+ RECOVERY"}} {}

  void add(std::string first, std::string second, const Serving& sum) {
    // Servers that can't be reached from here may be giving time all the same.
    const char* none = sum.answered > 0 ? "no time" : "unknown";
    Row& row = rows_.emplace_back(Row{std::move(first), std::move(second),
                                      fmt::format("{} of {}", sum.serving, sum.servers),
                                      sum.half_width ? duration_text(*sum.half_width) : none});
    if (!sum.half_width) return;
    for (const auto& [name, part] : named_parts(sum.parts))
      row.push_back("  " + duration_text(part));
  }
  std::string text() const { return table_text(rows_); }

 private:
  std::vector<Row> rows_;
};

std::string sites_text(const ClusterView& view) {
  WidthTable table("SITE", "ANCHORS");
  for (const SiteSummary& site : summarize_sites(view)) {
    const std::string anchors =
        site.votes_only ? "votes only" : std::to_string(site.anchors.size());
    table.add(site.name, site.unmasked ? anchors + ", unmasked" : anchors, site);
  }
  return table.text();
}

std::string steerers_text(const ClusterView& view) {
  std::vector<Row> rows{{"SCOPE", "KIND", "STEERER", "ERA", "STATE"}};
  for (const OwnScope& scope : own_scopes(view)) {
    std::string state = scope.steered ? "steered" : "NO FRAMES";
    if (scope.cut_off) state += ", cut off";
    if (scope.steering.changing) state += ", changing voters";
    rows.push_back({scope.summary.name, name_of(scope.summary.kind),
                    scope.steerer != nullptr ? scope.steerer->name : "-",
                    scope.steering.era != 0 ? std::to_string(scope.steering.era) : "-",
                    scope.in_reach ? state : "UNREACHABLE"});
  }
  return rows.size() == 1 ? "" : '\n' + table_text(rows);
}

std::string scopes_text(const ClusterView& view) {
  WidthTable table("SCOPE", "KIND");
  for (const ScopeSummary& scope : summarize_scopes(view)) {
    table.add(scope.name, name_of(scope.kind), scope);
  }
  return table.text() + steerers_text(view);
}

std::string hosts_text(const ClusterView& view, const Census& census) {
  std::vector<Row> rows{{"HOSTS IN", "HEARD", "MEDIAN", "90%", "99%", "WIDEST", "IN TROUBLE"}};
  for (const auto& [name, spread, counts, unknown] : summarize_hosts(census, view.roster)) {
    Row& row = rows.emplace_back(Row{name, std::to_string(spread.hosts)});
    for (const uint32_t us : spread.half_width_us) {
      row.push_back(spread.hosts > 0 ? duration_text(us * 1us) : "-");
    }
    std::vector<std::string> troubles(unknown ? 1 : 0, "UNKNOWN");
    for (size_t n = 0; n < counts.size(); ++n) {
      if (counts.at(n) > 0)
        troubles.push_back(fmt::format("{} {}", counts.at(n), kTroubleNames.at(n)));
    }
    row.push_back(troubles.empty() ? "none" : fmt::format("{}", fmt::join(troubles, ", ")));
  }
  return table_text(rows);
}

std::string references_text(const ClusterView& view) {
  std::vector<Row> rows{{"UTC REFERENCE", "STATE", "UTC - CLUSTER TIME"}};
  for (const ReferenceSummary& reference : summarize_utc(view).references) {
    const auto offset = reference.status ? reference.status->reference : std::nullopt;
    rows.push_back(
        {reference.server, std::string(reference.state()), offset ? offset_text(*offset) : "-"});
  }
  return rows.size() == 1 ? "" : '\n' + table_text(rows);
}

std::string state_text(const ClusterView& view, const Member& member) {
  const ServerStatus* status = view.status_of(member.id());
  std::string state = status != nullptr ? name_of(status->standing) : "UNREACHABLE";
  std::ranges::replace(state, '_', ' ');
  return view.is_anchor(member) ? state + ", anchor" : state;
}

std::string key_text(const KeyStage& keys) {
  if (keys.oldest == keys.newest) return std::to_string(keys.sends_with);
  return fmt::format("{}, accepts {} to {}", keys.sends_with, keys.oldest, keys.newest);
}

// Of the servers that are neither sound anchors nor spares.
std::string verdicts_text(const ClusterView& view) {
  std::vector<Row> rows{{"SERVER", "VERDICT", "REASON"}};
  for (const Member& member : view.roster.members) {
    const Fitness verdict = verdict_on(member, view).value_or(Fitness::spare);
    if (verdict != Fitness::sound && verdict != Fitness::spare)
      rows.push_back(
          {member.name, std::string(name_of(verdict)), std::string(reason_for(verdict))});
  }
  return rows.size() == 1 ? "" : '\n' + table_text(rows);
}

std::string servers_text(const ClusterView& view) {
  std::vector<Row> rows{{"SERVER", "SITE", "STATE", "EPOCH", "HALF-WIDTH", "CLOCK FAULTS",
                         "VERSION", "KEY", "OSCILLATOR"}};
  for (const Member& member : view.roster.members) {
    Row& row = rows.emplace_back(Row{member.name, member.site, state_text(view, member)});
    if (const ServerStatus* status = view.status_of(member.id())) {
      row.insert(row.end(), {std::to_string(status->epoch),
                             status->span ? duration_text(status->span->half_width()) : "no time",
                             std::to_string(status->clock_faults), status->version,
                             key_text(status->keys), rate_text(status->oscillator.to_servers)});
    }
  }
  return table_text(rows) + verdicts_text(view);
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
  const bool chained = pair.by_chain < (pair.round_trip - 2 * pair.floor) * 0.99;
  return fmt::format("{} and {} ({}round trip {}, {}{}) allow a half-width of {}{}", pair.site_a,
                     pair.site_b, pair.guessed ? "guessed " : "", duration_text(pair.round_trip),
                     pair.floor > 0ns ? "floor " + duration_text(pair.floor) : "no floor",
                     chained ? ", better through other sites" : "",
                     duration_text(pair.least_half_width()), pair.guessed ? " or so" : " at best");
}

std::string status_text(const ClusterView& view, const Census& census) {
  std::string text = fmt::format("{}{}\n{}\n{}\n{}\n{}", summary_text(view, census),
                                 waits_text(view), sites_text(view), scopes_text(view),
                                 servers_text(view), hosts_text(view, census));
  text += references_text(view);
  auto warnings = summarize_warnings(view);
  std::ranges::move(host_warnings(census, view), std::back_inserter(warnings));
  if (!warnings.empty()) text += fmt::format("\nwarning: {}\n", fmt::join(warnings, "\nwarning: "));
  return text;
}

}  // namespace sc::cli
