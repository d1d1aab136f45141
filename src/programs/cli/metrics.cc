#include <algorithm>

#include "platform/os/signals.h"
#include "programs/cli/commands.h"
#include "programs/cli/host.h"
#include "tools/monitor/exposition.h"
#include "tools/monitor/http.h"

namespace sc::cli {
namespace {

void add_counts(Exposition& out, const HostState& state) {
  const AgentCounts& counts = state.report.counts;
  out.counter("requests", "Requests sent to servers.", counts.requests);
  out.counter("replies", "Replies taken from servers.", counts.replies);
  out.counter("rounds", "Rounds of requests.", counts.rounds);
  out.counter("syncs", "Rounds that gave time.", counts.syncs);
  out.counter("rejected_packets", "Packets that were not authentic.", counts.rejected);
  out.counter("stale_replies", "Replies that were late, duplicated or replayed.", counts.stale);
  out.counter("outvoted_answers", "Answers of a server whose clock is wrong.", counts.outvoted);
  out.counter("alarms", "Contradictions that no majority settled.", counts.alarms);
  out.counter("clock_breaks", "Suspends and clock jumps that this host saw by itself.",
              counts.oscillator_changes);
  out.counter("doubtful_windows", "Jumps of all this host's clocks, after which reads were wrong.",
              state.doubtful.count);
}

void add_state(Exposition& out, const HostState& state) {
  if (state.span) {
    out.gauge("half_width_seconds", "Half the width of a read.",
              in_seconds(state.span->half_width()));
    out.begin_gauge("half_width_part_seconds", "The parts that add up to the half-width.");
    out.sample(state.parts());
  }
  out.gauge("expected_half_width_seconds", "What the half-width should stay under.",
            in_seconds(state.report.expected_in(Scope::cluster)));
  if (state.age) out.gauge("sync_age_seconds", "Since the last sync.", in_seconds(*state.age));
  out.begin_gauge("state", "1 for the agent's state, as it last wrote it.");
  for (const Wording& known : kAgentStates) {
    out.sample({{"state", known.name}}, known.name == wording(state.report.state).name ? 1 : 0);
  }
  out.begin_gauge("sources", "Servers that the agent knows, by their last verdict.");
  for (const Wording& verdict : kVerdicts) {
    const auto count = std::ranges::count_if(state.report.sources, [&](const SourceReport& source) {
      return source.id != 0 && wording(source.verdict).name == verdict.name;
    });
    out.sample({{"verdict", verdict.name}}, static_cast<double>(count));
  }
  out.gauge("site_unknown", "1 if the cluster knows no site of this host's name.",
            state.report.unknown_site ? 1 : 0);
  out.gauge("vmclock_unused", "1 if the machine has a VMClock that readers don't watch.",
            state.unused_vmclock ? 1 : 0);
  add_version_and_keys(out, state.report.version, state.report.keys);
  add_oscillator(out, state.report.oscillator);
  add_counts(out, state);
}

void add_utc(Exposition& out, const HostState& state) {
  out.gauge("utc_readable", "1 while reads of UTC succeed.", state.utc_half_width ? 1 : 0);
  if (state.utc_offset) {
    out.gauge("utc_offset_seconds", "UTC minus cluster time.",
              in_seconds(state.utc_offset->center()));
  }
  if (state.utc_half_width) {
    out.gauge("utc_half_width_seconds", "Half the width of a read of UTC.",
              in_seconds(*state.utc_half_width));
  }
}

void add_scopes(Exposition& out, std::span<const HostState> scopes) {
  const auto labels = [](const HostState& state) {
    return Exposition::Labels{{"kind", name_of(state.scope)}, {"scope", state.scope_name}};
  };
  out.begin_gauge("scope_readable", "1 while reads succeed in its site's or region's scope.");
  for (const HostState& state : scopes) out.sample(labels(state), state.span ? 1 : 0);
  out.begin_gauge("scope_syncing", "1 while the agent runs and gets time in that scope.");
  for (const HostState& state : scopes)
    out.sample(labels(state), state.span && state.syncing() ? 1 : 0);
  out.begin_gauge("scope_half_width_seconds", "Half the width of a read in that scope.");
  for (const HostState& state : scopes) {
    if (state.span) out.sample(labels(state), in_seconds(state.span->half_width()));
  }
  out.begin_gauge("scope_leased", "1 while that scope steers apart from the cluster, by leases.");
  for (const HostState& state : scopes) out.sample(labels(state), state.lease_left() ? 1 : 0);
  out.begin_gauge("scope_base_half_width_seconds", "What reads widen to, if that lease lapses.");
  for (const HostState& state : scopes) {
    if (const auto base = state.base_half_width()) out.sample(labels(state), in_seconds(*base));
  }
  out.begin_gauge("scope_expected_half_width_seconds", "What a read's should stay under.");
  for (const HostState& state : scopes)
    out.sample(labels(state), in_seconds(state.report.expected_in(state.scope)));
  out.begin_gauge("scope_half_width_part_seconds", "The parts that add up to that half-width.");
  for (const HostState& state : scopes) out.sample(state.parts(), labels(state));
}

// A missing page is the very thing to alert on, so it gives metrics too.
std::string host_metrics(const std::string& page) {
  const auto states = inspect_scopes(page);
  const HostState* state = states ? &states->front() : nullptr;
  Exposition out("spanclock_host_");
  out.gauge("readable", "1 while reads succeed.", state != nullptr && state->span ? 1 : 0);
  out.gauge(
      "syncing", "1 while the agent runs and gets time in each of its scopes.",
      state != nullptr && state->span && std::ranges::all_of(*states, &HostState::syncing) ? 1 : 0);
  if (state != nullptr) {
    add_state(out, *state);
    add_utc(out, *state);
    add_scopes(out, std::span{*states}.subspan(1));
  }
  return out.text();
}

void serve(const MetricsOptions& options) {
  const auto address = Address::parse(options.listen);
  if (!address) stop(ExitCode::bad_input, "--listen takes 127.0.0.1:7343 or [::1]:7343");
  const auto metrics = [&] { return HttpReply{200, host_metrics(options.page), kExpositionType}; };
  const auto health = [&] {
    return verdict_reply(inspect_scopes(options.page).and_then([](const HostStates& all) {
      return worst_scope(all).health();
    }));
  };
  const auto health_in = [&](Scope scope) {
    return [&options, scope] {
      return verdict_reply(
          inspect_scopes(options.page).and_then([&](const HostStates& all) -> Result<> {
            const auto found = std::ranges::find(all, scope, &HostState::scope);
            if (found == all.end()) return fail("this host is in no scope of a {}", name_of(scope));
            return found->health();
          }));
    };
  };
  const Signals signals{SIGINT, SIGTERM};
  const auto server =
      or_stop(HttpServer::start(*address, {{"/metrics", metrics},
                                           {"/healthz", health},
                                           {"/healthz/region", health_in(Scope::region)},
                                           {"/healthz/site", health_in(Scope::site)}}));
  say("serving http://{}/metrics", server->address().text());
  while (!signals.next()) wait_readable(signals.fd(), std::nullopt);
}

}  // namespace

void run_metrics(const MetricsOptions& options) {
  if (options.serve) {
    serve(options);
  } else if (options.output.empty()) {
    print(host_metrics(options.page));
  } else {
    or_reject(replace_file(options.output, as_bytes(host_metrics(options.page)), Sync::none));
  }
}

}  // namespace sc::cli
