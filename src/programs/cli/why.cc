// `why` and `health`.

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "library/feeds/wall.h"
#include "programs/cli/commands.h"
#include "programs/cli/explanation.h"
#include "tools/admin/oscillators.h"
#include "tools/admin/text.h"
#include "tools/admin/utc.h"

namespace sc::cli {
namespace {

Json half_width_json(const HostState& state) {
  return state.span ? Json(state.span->half_width().count()) : Json();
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

Json scope_json(const HostState& state) {
  return {{"name", state.scope_name},
          {"kind", name_of(state.scope)},
          {"half_width_ns", half_width_json(state)}};
}

Json lease_json(const HostState& state) {
  if (!state.lease_left()) return {};
  return {{"left_ns", ns_or_null(state.lease_left())},
          {"base_half_width_ns", ns_or_null(state.base_half_width())}};
}

std::string lease_text(const HostState& state, Duration left) {
  const auto base = state.base_half_width();
  return fmt::format(
      "this {} steers by itself, apart from the cluster; with no sync for {}, reads {}",
      name_of(state.scope), duration_text(left),
      base ? "widen to the base span, which is now " + duration_text(*base) : "are refused");
}

Json utc_json(const HostState& state) {
  if (!state.utc_offset) return {};
  Json json = offset_json(state.utc_offset);
  json["read_half_width_ns"] = ns_or_null(state.utc_half_width);
  return json;
}

Json window_json(const Span& window) {
  return {{"from_ns", window.earliest.time_since_epoch().count()},
          {"to_ns", window.latest.time_since_epoch().count()}};
}

Json why_json(const HostState& state, const HostStates& all) {
  const Explanation why = explain(state);
  const auto sources =
      mapped(sources_of(state), [&](const auto& one) { return source_json(one, state); });
  const DoubtfulWindow& doubt = state.doubtful;
  return {{"state", state.agent_silent() ? "stopped" : wording(state.state()).name},
          {"scope", state.scope_name},
          {"half_width_ns", half_width_json(state)},
          {"refusal", state.span ? Json() : Json(state.span.error())},
          {"cause", why.cause},
          {"ends_in_ns", ns_or_null(why.ends_in)},
          {"refuses_in_ns", ns_or_null(why.refuses_in)},
          {"warnings", state.warnings()},
          {"scopes", mapped(all, scope_json)},
          {"lease", lease_json(state)},
          {"utc", utc_json(state)},
          {"oscillator", oscillator_json(state.report.oscillator)},
          {"knows_wall_rate", state.report.knows_wall_rate},
          {"age_ns", ns_or_null(state.age)},
          {"poll_ns", state.report.poll.count()},
          {"other_site", state.report.other_site != 0},
          {"parts", state.span ? parts_json(state.parts()) : Json()},
          {"sources", sources},
          {"doubtful_windows", mapped(state.doubts.windows, window_json)},
          {"doubtful", doubt.count == 0 ? Json()
                                        : Json{{"count", doubt.count},
                                               {"from_ns", doubt.from.time_since_epoch().count()},
                                               {"to_ns", doubt.to.time_since_epoch().count()}}}};
}

std::string summary_text(const HostState& state) {
  const Wording agent =
      state.agent_silent()
          ? Wording{"stopped", "the page stands still, so the span widens at the drift bound"}
          : wording(state.state());
  std::vector<Row> rows{{"half-width", state.span ? duration_text(state.span->half_width())
                                                  : "REFUSED: " + state.span.error()},
                        {"cause", explain(state).text()},
                        {"agent", fmt::format("{}: {}", agent.name, agent.meaning)}};
  if (!state.now) rows.back().back() += " (as it last wrote; how long ago is not known)";
  if (state.age) {
    rows.push_back({"last sync", fmt::format("{} ago; it asks every {}", duration_text(*state.age),
                                             duration_text(state.report.poll))});
  }
  if (const auto left = state.lease_left()) rows.push_back({"lease", lease_text(state, *left)});
  if (state.utc_offset) {
    rows.push_back(
        {"UTC", fmt::format("cluster time {}; {}", offset_text(*state.utc_offset),
                            state.utc_half_width ? "a read has a half-width of " +
                                                       duration_text(*state.utc_half_width)
                                                 : "reads are REFUSED")});
  }
  if (const OscillatorRate& rate = state.report.oscillator; rate.to_servers.measured()) {
    rows.push_back({"oscillator", rate_text(rate.to_servers) + " against the servers'"});
    if (rate.to_wall.measured() && rate.to_wall.on_scale())
      rows.back().back() += fmt::format(", and {} against its wall clock", rate_text(rate.to_wall));
  }
  rows.push_back({"arrivals", state.report.knows_wall_rate ? "dated by the kernel's rate"
                                                           : "dated with room for any slew"});
  if (state.report.other_site != 0) rows.push_back({"note", "its time comes from another site"});
  for (const std::string& warning : state.warnings()) rows.push_back({"WARNING", warning});
  if (!state.doubts.windows.empty()) {
    rows.push_back(
        {"DOUBTFUL",
         state.doubtful.count == 0
             ? "this host was suspended or moved between two syncs. Stamps that touch"
             : fmt::format("this host's clocks have jumped {} time(s). Stamps that touch",
                           state.doubtful.count)});
  }
  for (const auto& [from, to] : state.doubts.windows)
    rows.push_back({"", fmt::format("{} to {} may be wrong", date_text(from), date_text(to))});
  return table_text(rows);
}

std::string parts_text(const HostState& state) {
  NamedParts parts = state.parts();
  std::ranges::sort(parts, std::greater{}, &NamedParts::value_type::second);
  std::vector<Row> rows{{"PART", "SIZE", "WHAT IT IS"}};
  for (const auto& [name, part] : parts)
    rows.push_back({std::string(name), duration_text(part), std::string(meaning_of(name))});
  return parts.empty() ? "" : '\n' + table_text(rows);
}

std::string scopes_text(const HostStates& states) {
  std::vector<Row> rows{{"SCOPE", "KIND", "HALF-WIDTH"}};
  for (const HostState& state : states) {
    // Each row begins with what `--scope` takes.
    const std::string name =
        state.scope == Scope::site ? fmt::format("site ({})", state.scope_name) : state.scope_name;
    rows.push_back({name, name_of(state.scope),
                    state.span ? duration_text(state.span->half_width()) : "REFUSED"});
    if (state.lease_left()) rows.back().back() += ", leased";
  }
  return '\n' + table_text(rows);
}

std::string sources_text(const HostState& state) {
  std::vector<Row> rows{{"SERVER", "ROUND TRIP", "HALF-WIDTH", "HEARD", "VERDICT"}};
  for (const SourceReport& source : sources_of(state)) {
    const bool heard = ever_heard(source);
    const Wording verdict = wording(source.verdict);
    const bool timed = heard && source.half_width > 0ns;
    rows.push_back({source.address.text() + (source.other_site != 0 ? " (other site)" : ""),
                    timed ? duration_text(source.round_trip) : "-",
                    timed ? duration_text(source.half_width) : "-",
                    heard && state.now ? duration_text(*state.now - source.heard) + " ago" : "-",
                    fmt::format("{}: {}", verdict.name, verdict.meaning)});
  }
  return rows.size() == 1 ? "" : '\n' + table_text(rows);
}

// The best of a few tries, since a pause between the clocks' readings adds to one.
Result<Duration> wall_offset_bound(const HostOptions& options) {
  const ClockHandle clock =
      TRY(open_clock(options.page, options.scope.empty() ? "cluster" : options.scope));
  Duration least = Duration::max();
  for (int i = 0; i < 3; ++i) {
    WallAndSpan sample;
    const int error = sample_wall(clock.get(), sample);
    if (error != SPANCLOCK_OK) return fail("{}", spanclock_strerror(error));
    least = std::min(least, sample.offset_bound());
  }
  return least;
}

}  // namespace

void run_why(const HostOptions& options) {
  const HostStates all = or_stop(inspect_scopes(options.page));
  const HostState state = or_stop(choose_scope(all, options.scope));
  print_either(options.json, why_json(state, all),
               summary_text(state) + parts_text(state) + scopes_text(all) + sources_text(state));
}

void run_health(const HealthOptions& options) {
  const auto state = inspect_scopes(options.page).and_then([&](const HostStates& all) {
    return options.scope.empty() ? worst_scope(all, options.limit)
                                 : choose_scope(all, options.scope);
  });
  const auto warnings = state ? state->warnings() : std::vector<std::string>{};
  Result<> health = state.and_then([&](const HostState& s) { return s.health(options.limit); });
  const Result<Duration> wall_offset = wall_offset_bound(options);
  if (health && options.wall_offset) {
    health = wall_offset.and_then([&](Duration offset) -> Result<> {
      if (offset <= *options.wall_offset) return {};
      return fail("the system clock may be {} from cluster time, and the limit is {}",
                  duration_text(offset), duration_text(*options.wall_offset));
    });
  }
  if (options.json) {
    print_json({{"healthy", health.has_value()},
                {"reason", health ? Json() : Json(health.error())},
                {"half_width_ns", state ? half_width_json(*state) : Json()},
                {"wall_offset_ns", wall_offset ? Json(wall_offset->count()) : Json()},
                {"warnings", warnings}});
  } else if (health) {
    say("healthy: the half-width is {}", duration_text(state->span->half_width()));
  } else {
    say("unhealthy: {}", health.error());
  }
  if (state && state->unused_vmclock) warn(*state->unused_vmclock);
  if (!health) throw Stop(ExitCode::unhealthy);
}

}  // namespace sc::cli
