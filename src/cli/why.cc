// `why` and `health`.

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "admin/text.h"
#include "cli/commands.h"
#include "cli/host.h"

namespace sc::cli {
namespace {

const char* meaning_of(std::string_view part) {
  static const std::map<std::string_view, const char*> meanings{
      {"geography", "the distance between sites; their coordinates narrow it"},
      {"frame_age", "drift since the last steering frame; frame_ms sets it"},
      {"takeover", "drift while no frame came: see `spanclock status`"},
      {"hop", "the round trip from the server to its anchor"},
      {"poll_age", "drift since the server asked its anchor"},
      {"recovery", "left by an outage or a recovery, and being slewed away"},
      {"host_hop", "the round trip from this host to its servers"},
      {"host_poll_age", "drift since this host's last sync; poll_ms sets it"},
      {"margin", "fixed, for skew between CPUs"}};
  return meanings.at(part);
}

std::vector<SourceReport> sources_of(const HostState& state) {
  std::vector<SourceReport> sources;
  std::ranges::copy_if(state.report.sources, std::back_inserter(sources),
                       [](const SourceReport& source) { return source.id != 0; });
  return sources;
}

bool ever_heard(const SourceReport& source) { return source.heard != LocalTime{}; }

Json source_json(const SourceReport& source, const HostState& state) {
  const auto if_heard = [&](Duration value) {
    return ever_heard(source) ? Json(value.count()) : Json();
  };
  return {{"address", source.address.text()},
          {"verdict", wording(source.verdict).name},
          {"other_site", source.other_site != 0},
          {"round_trip_ns", if_heard(source.round_trip)},
          {"half_width_ns", if_heard(source.half_width)},
          {"heard_ago_ns", state.now ? if_heard(*state.now - source.heard) : Json()}};
}

Json why_json(const HostState& state) {
  Json sources = Json::array();
  for (const SourceReport& source : sources_of(state))
    sources.push_back(source_json(source, state));
  const DoubtfulWindow& doubt = state.doubtful;
  return {{"state", state.agent_silent() ? "stopped" : wording(state.report.state).name},
          {"half_width_ns", state.span ? Json(state.span->half_width().count()) : Json()},
          {"refusal", state.span ? Json() : Json(state.span.error())},
          {"age_ns", state.age ? Json(state.age->count()) : Json()},
          {"poll_ns", state.report.poll.count()},
          {"other_site", state.report.other_site != 0},
          {"parts", state.span ? parts_json(state.parts()) : Json()},
          {"sources", sources},
          {"doubtful", doubt.count == 0 ? Json()
                                        : Json{{"count", doubt.count},
                                               {"from_ns", doubt.from.time_since_epoch().count()},
                                               {"to_ns", doubt.to.time_since_epoch().count()}}}};
}

std::string summary_text(const HostState& state) {
  const Wording agent =
      state.agent_silent()
          ? Wording{"stopped", "the page stands still, so the span widens at the drift bound"}
          : wording(state.report.state);
  std::vector<Row> rows{{"half-width", state.span ? duration_text(state.span->half_width())
                                                  : "REFUSED: " + state.span.error()},
                        {"agent", fmt::format("{}: {}", agent.name, agent.meaning)}};
  if (state.age) {
    rows.push_back({"last sync", fmt::format("{} ago; it asks every {}", duration_text(*state.age),
                                             duration_text(state.report.poll))});
  }
  if (state.report.other_site != 0) rows.push_back({"note", "its time comes from another site"});
  if (const DoubtfulWindow& doubt = state.doubtful; doubt.count > 0) {
    rows.push_back(
        {"DOUBTFUL",
         fmt::format(
             "this host's clocks have jumped {} time(s). After the latest, stamps that touch",
             doubt.count)});
    rows.push_back(
        {"", fmt::format("{} to {} may be wrong", date_text(doubt.from), date_text(doubt.to))});
  }
  return table_text(rows);
}

std::string parts_text(const HostState& state) {
  NamedParts parts = state.parts();
  std::ranges::sort(parts, std::greater{}, &NamedParts::value_type::second);
  std::vector<Row> rows{{"PART", "SIZE", "WHAT IT IS"}};
  for (const auto& [name, part] : parts)
    rows.push_back({std::string(name), duration_text(part), meaning_of(name)});
  return parts.empty() ? "" : '\n' + table_text(rows);
}

std::string sources_text(const HostState& state) {
  std::vector<Row> rows{{"SERVER", "ROUND TRIP", "HALF-WIDTH", "HEARD", "VERDICT"}};
  for (const SourceReport& source : sources_of(state)) {
    const bool heard = ever_heard(source);
    const Wording verdict = wording(source.verdict);
    rows.push_back({source.address.text() + (source.other_site != 0 ? " (other site)" : ""),
                    heard ? duration_text(source.round_trip) : "-",
                    heard ? duration_text(source.half_width) : "-",
                    heard && state.now ? duration_text(*state.now - source.heard) + " ago" : "-",
                    fmt::format("{}: {}", verdict.name, verdict.meaning)});
  }
  return rows.size() == 1 ? "" : '\n' + table_text(rows);
}

}  // namespace

ExitCode run_why(const HostOptions& options) {
  const auto state = inspect_host(options.page);
  if (!state) return complain(ExitCode::failed, state.error());
  if (options.json) {
    print_json(why_json(*state));
  } else {
    print(summary_text(*state) + parts_text(*state) + sources_text(*state));
  }
  return ExitCode::ok;
}

ExitCode run_health(const HealthOptions& options) {
  const auto state = inspect_host(options.page);
  const Result<> health =
      state.and_then([&](const HostState& s) { return s.health(options.limit); });
  if (options.json) {
    print_json({{"healthy", health.has_value()},
                {"reason", health ? Json() : Json(health.error())},
                {"half_width_ns",
                 state && state->span ? Json(state->span->half_width().count()) : Json()}});
  } else if (health) {
    say("healthy: the half-width is {}", duration_text(state->span->half_width()));
  } else {
    say("unhealthy: {}", health.error());
  }
  return health ? ExitCode::ok : ExitCode::unhealthy;
}

}  // namespace sc::cli
