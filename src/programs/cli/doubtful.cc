// `doubtful`: this host's windows, and the clear times between them, for `order --doubtful`.

#include <nlohmann/json.hpp>
#include <thread>

#include "programs/cli/commands.h"
#include "programs/cli/host.h"
#include "tools/ledger/doubts.h"

namespace sc::cli {
namespace {

// One round may be under way already, and on a jittery path it takes two to show a jump.
constexpr int kSyncsToTestReads = 3;

using Times = PerScope<std::optional<ClusterTime>>;

Times latest_edges(const HostStates& states) {
  Times edges;
  for (const HostState& state : states) {
    if (state.span) edges[state.scope] = state.span->latest;
  }
  return edges;
}

// Waits until servers have tested every read made so far. Returns a time that those don't pass, for
// the chosen scope and any other that could be read.
Result<Times> await_test_of_reads(const DoubtfulOptions& options, HostStates states) {
  const auto deadline = std::chrono::steady_clock::now() + options.timeout;
  HostState state = TRY(choose_scope(states, options.scope));
  Times read;
  int syncs = 0;
  LocalTime read_at = kNever;
  while (syncs < kSyncsToTestReads || state.report.untested || !state.span ||
         state.report.tested.value_or(kNever) < read_at) {
    // The counter may go back meanwhile.
    read_at = std::min(read[state.scope] ? read_at : kNever, state.now.value_or(kNever));
    if (!read[state.scope]) read = latest_edges(states);
    if (std::chrono::steady_clock::now() >= deadline)
      return fail(
          "the agent has not synced often or closely enough to vouch for this host's reads");
    std::this_thread::sleep_for(10ms);
    const uint64_t before = state.report.counts.syncs;
    states = TRY(inspect_scopes(options.page));
    state = TRY(choose_scope(states, options.scope));
    if (read[state.scope] && state.report.counts.syncs > before) ++syncs;
  }
  // The first read may have been too high, by a jump that has since been found.
  const Times last = latest_edges(states);
  for (const Scope scope : kScopes) read[scope] = std::min(read[scope], last[scope]);
  return read;
}

void print_record(const std::string& host, const HostState& state, const char* kind,
                  const Span& span, std::optional<Duration> margin = {}) {
  Json record{{"host", host},
              {"kind", kind},
              {"from_ns", span.earliest.time_since_epoch().count()},
              {"to_ns", span.latest.time_since_epoch().count()}};
  if (margin) record["margin_ns"] = margin->count();
  if (margin && state.unbroken_since)
    record["unbroken_since_ns"] = state.unbroken_since->time_since_epoch().count();
  record["version"] = ledger::kListVersion;
  if (state.own_scopes) record["scope"] = name_of(state.scope);
  // On each record, so that no lost line takes it away.
  if (const auto& reboot = state.report.reboots[state.own_scopes ? state.scope : Scope::cluster]) {
    record["reboot_from_ns"] = reboot->from.time_since_epoch().count();
    record["reboot_to_ns"] = reboot->to().time_since_epoch().count();
    record["reboot_drift_ppm"] = reboot->drift_ppm;
  }
  print_json(record);
}

// A list that serves the narrower scopes too names the last resume of any.
void share_resumes(HostStates& states) {
  for (HostState& state : states) {
    if (state.own_scopes) continue;
    for (const HostState& other : states)
      state.unbroken_since = std::max(state.unbroken_since, other.unbroken_since);
  }
}

// One record for each margin. The times of an agent from before release 0.7.0 have none.
void print_clear(const std::string& host, const HostState& state, Span time) {
  const auto print_until = [&](ClusterTime until, std::optional<Duration> margin) {
    const Span part{time.earliest, std::min(time.latest, until)};
    if (!part.crossed()) print_record(host, state, "clear", part, margin);
    time.earliest = std::max(time.earliest, until + 1ns);
  };
  if (!state.margins) {
    print_until(time.latest, std::nullopt);
    return;
  }
  if (!state.margins->steps.empty()) print_until(state.margins->since - 1ns, std::nullopt);
  for (const auto& [until, margin] : state.margins->steps) print_until(until, margin);
}

// Each clear time has a record of its own, so that a lost line can only take a proof away.
void print_clear_times(const std::string& host, const HostState& state, Span listed) {
  for (const Span& window : state.doubts.windows) {
    print_clear(host, state, {listed.earliest, std::min(listed.latest, window.earliest - 1ns)});
    listed.earliest = std::max(listed.earliest, window.latest + 1ns);
  }
  print_clear(host, state, listed);
}

}  // namespace

void run_doubtful(const DoubtfulOptions& options) {
  const HostStates first = or_stop(inspect_scopes(options.page));
  const Scope chosen = or_stop(choose_scope(first, options.scope)).scope;
  Result<Times> tested = await_test_of_reads(options, first);
  // The first look lacks any window that the test has found.
  const Result<HostStates> last = inspect_scopes(options.page);
  if (!last) tested = tl::unexpected(last.error());
  // A scope's list serves the narrower ones too, unless those have times of their own.
  HostStates states = last.value_or(first);
  share_resumes(states);
  std::erase_if(states, [&](const HostState& state) {
    return state.own_scopes ? state.scope < chosen : state.scope != chosen;
  });
  for (const HostState& state : states) {
    for (const Span& window : state.doubts.windows)
      print_record(options.host, state, "doubtful", window);
  }
  if (!tested) stop(ExitCode::unavailable, "{}, so no time is listed as clear", tested.error());
  for (const HostState& state : states) {
    const auto& since = state.doubts.complete_since;
    if (!since && state.scope == chosen)
      stop(ExitCode::failed,
           "this host's agent keeps only its latest window, so no time is listed as clear; "
           "upgrade it");
    if (const auto& until = (*tested)[state.scope]; since && until)
      print_clear_times(options.host, state, {*since, *until});
  }
}

}  // namespace sc::cli
