// `doubtful`: this host's windows, and the clear times between them, for `order --doubtful`.

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "programs/cli/commands.h"
#include "programs/cli/host.h"
#include "protocol/agent/list_notes.h"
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

// One scope's list, as the page has it.
struct List {
  std::optional<Scope> scope;  // absent: it serves all, as an agent of 0.7.0 may keep it
  DoubtList doubts;
  std::optional<MarginList> margins;
  std::vector<Reboot> reboots;
  std::optional<ClusterTime> unbroken_since;
  std::optional<ClusterTime> until;  // syncs have tested the reads before this
  int64_t version = ledger::kListVersion;
};

// By an agent that keeps no ListNotes. A list that serves the narrower scopes too names the last
// resume of any.
List older_list_of(const HostState& state, const HostStates& states) {
  List list{.doubts = state.doubts,
            .margins = state.margins,
            .unbroken_since = state.unbroken_since,
            .version = 2};
  if (const auto& reboot = state.report.reboots[state.own_scopes ? state.scope : Scope::cluster])
    list.reboots = {*reboot};
  if (state.own_scopes) list.scope = state.scope;
  for (const HostState& other : states) {
    if (!state.own_scopes)
      list.unbroken_since = std::max(list.unbroken_since, other.unbroken_since);
  }
  return list;
}

// Those of the chosen scope and the narrower ones. `read` is as `await_test_of_reads` gives it.
std::vector<List> lists_of(const HostStates& states, Scope chosen, const Times& read) {
  std::vector<List> lists;
  const auto& page = states.front().page;
  const auto notes = ListNotes::in(page->list_notes, page->scopes.cluster);
  for (const Scope scope : kScopes) {
    const auto state = std::ranges::find(states, scope, &HostState::scope);
    if (scope < chosen) continue;
    if (!notes) {
      if (state == states.end() || (scope != chosen && !state->own_scopes)) continue;
      lists.emplace_back(older_list_of(*state, states)).until = read[scope];
      continue;
    }
    const ListState& noted = notes->lists[scope];
    if (state == states.end() && !noted.complete_since) continue;
    List& list =
        lists.emplace_back(scope, page->all_doubts(scope),
                           page->margins.value_or(PerScope<MarginList>{})[scope], noted.reboots);
    list.doubts.complete_since = noted.fits(list.doubts) ? noted.complete_since : std::nullopt;
    // A scope that has no span now, or that the host has left, may have had reads.
    list.until = read[scope] && !noted.gap ? read[scope] : noted.tested;
    if (state != states.end() && state->span && state->unbroken_since)
      list.unbroken_since = std::max(*state->unbroken_since, noted.unbroken_since);
  }
  return lists;
}

void print_record(const std::string& host, const List& list, const char* kind, const Span& span,
                  std::optional<Duration> margin = {}) {
  Json record{{"host", host},
              {"kind", kind},
              {"from_ns", span.earliest.time_since_epoch().count()},
              {"to_ns", span.latest.time_since_epoch().count()}};
  if (margin) record["margin_ns"] = margin->count();
  if (margin && list.unbroken_since)
    record["unbroken_since_ns"] = list.unbroken_since->time_since_epoch().count();
  record["version"] = margin || std::string_view(kind) != "clear" ? list.version : 1;
  if (list.scope) record["scope"] = name_of(*list.scope);
  // The last before its end is on each record, so that no lost line takes it away.
  const auto later = std::ranges::upper_bound(list.reboots, span.latest, {}, &Reboot::from);
  if (!list.reboots.empty()) {
    const Reboot& reboot = later == list.reboots.begin() ? *later : later[-1];
    record["reboot_from_ns"] = reboot.from.time_since_epoch().count();
    record["reboot_to_ns"] = reboot.to().time_since_epoch().count();
    record["reboot_drift_ppm"] = reboot.drift_ppm;
  }
  print_json(record);
}

// One record for each margin and reboot. The times of an agent from before release 0.7.0 have no
// margin.
void print_clear(const std::string& host, const List& list, Span time) {
  const auto print_part = [&](ClusterTime until, std::optional<Duration> margin) {
    const Span part{time.earliest, std::min(time.latest, until)};
    if (!part.crossed()) print_record(host, list, "clear", part, margin);
    time.earliest = std::max(time.earliest, until + 1ns);
  };
  const auto print_until = [&](ClusterTime until, std::optional<Duration> margin) {
    for (const Reboot& reboot : list.reboots | std::views::drop(1))
      print_part(std::min(until, reboot.from - 1ns), margin);
    print_part(until, margin);
  };
  if (!list.margins) {
    print_until(time.latest, std::nullopt);
    return;
  }
  if (!list.margins->steps.empty()) print_until(list.margins->since - 1ns, std::nullopt);
  for (const auto& [until, margin] : list.margins->steps) print_until(until, margin);
}

// Each clear time has a record of its own, so that a lost line can only take a proof away.
void print_clear_times(const std::string& host, const List& list, Span listed) {
  for (const Span& window : list.doubts.windows) {
    print_clear(host, list, {listed.earliest, std::min(listed.latest, window.earliest - 1ns)});
    listed.earliest = std::max(listed.earliest, window.latest + 1ns);
  }
  print_clear(host, list, listed);
}

}  // namespace

void run_doubtful(const DoubtfulOptions& options) {
  const HostStates first = or_stop(inspect_scopes(options.page));
  const Scope chosen = or_stop(choose_scope(first, options.scope)).scope;
  Result<Times> tested = await_test_of_reads(options, first);
  // The first look lacks any window that the test has found.
  const Result<HostStates> last = inspect_scopes(options.page);
  if (!last) tested = tl::unexpected(last.error());
  const std::vector<List> lists = lists_of(last.value_or(first), chosen, tested.value_or(Times{}));
  for (const List& list : lists) {
    for (const Span& window : list.doubts.windows)
      print_record(options.host, list, "doubtful", window);
  }
  if (!tested) stop(ExitCode::unavailable, "{}, so no time is listed as clear", tested.error());
  for (const List& list : lists) {
    const auto& since = list.doubts.complete_since;
    if (!since && list.scope.value_or(chosen) == chosen)
      stop(ExitCode::failed,
           "this host's agent keeps only its latest window, so no time is listed as clear; "
           "upgrade it");
    if (since && list.until) print_clear_times(options.host, list, {*since, *list.until});
  }
}

}  // namespace sc::cli
