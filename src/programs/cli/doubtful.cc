// `doubtful`: this host's windows, and the clear times between them, for `order --doubtful`.

#include <nlohmann/json.hpp>
#include <thread>

#include "programs/cli/commands.h"
#include "programs/cli/host.h"

namespace sc::cli {
namespace {

// One round may be under way already, and on a jittery path it takes two to show a jump.
constexpr int kSyncsToTestReads = 3;

// Waits until servers have tested every read made so far. Returns a time that those don't pass.
Result<ClusterTime> await_test_of_reads(const DoubtfulOptions& options, HostState state) {
  const auto deadline = std::chrono::steady_clock::now() + options.timeout;
  std::optional<ClusterTime> read;
  int syncs = 0;
  while (syncs < kSyncsToTestReads || state.report.untested || !state.span) {
    if (!read && state.span) read = state.span->latest;
    if (std::chrono::steady_clock::now() >= deadline)
      return fail("the agent has not synced often enough to vouch for this host's reads");
    std::this_thread::sleep_for(10ms);
    const uint64_t before = state.report.counts.syncs;
    state = TRY(inspect_host(options.page, options.scope));
    if (read && state.report.counts.syncs > before) ++syncs;
  }
  // The first read may have been too high, by a jump that has since been found.
  return std::min(read.value_or(ClusterTime{}), state.span->latest);
}

void print_record(const std::string& host, const char* kind, const Span& span) {
  print_json({{"host", host},
              {"kind", kind},
              {"from_ns", span.earliest.time_since_epoch().count()},
              {"to_ns", span.latest.time_since_epoch().count()}});
}

// Each clear time has a record of its own, so that a lost line can only take a proof away.
void print_clear_times(const std::string& host, const std::vector<Span>& windows, Span listed) {
  for (const Span& window : windows) {
    const Span before{listed.earliest, std::min(listed.latest, window.earliest - 1ns)};
    if (!before.crossed()) print_record(host, "clear", before);
    listed.earliest = std::max(listed.earliest, window.latest + 1ns);
  }
  if (!listed.crossed()) print_record(host, "clear", listed);
}

}  // namespace

void run_doubtful(const DoubtfulOptions& options) {
  const HostState first = or_stop(inspect_host(options.page, options.scope));
  const Result<ClusterTime> tested = await_test_of_reads(options, first);
  const DoubtList list = inspect_host(options.page, options.scope).value_or(first).doubts;
  for (const Span& window : list.windows) print_record(options.host, "doubtful", window);
  if (!tested) stop(ExitCode::unavailable, "{}, so no time is listed as clear", tested.error());
  if (!list.complete_since)
    stop(ExitCode::failed,
         "this host's agent keeps only its latest window, so no time is listed as clear; "
         "upgrade it");
  print_clear_times(options.host, list.windows, {*list.complete_since, *tested});
}

}  // namespace sc::cli
