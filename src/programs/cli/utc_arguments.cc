#include "programs/cli/arguments.h"

namespace sc::cli {
namespace {

void add_log_options(CLI::App& command, UtcLogOptions& options) {
  add_value(command, "--log", "PATH", options.logs,
            "A server's log, or a folder of them; repeat it for more")
      ->default_str(options.logs.front())
      ->allow_extra_args(false);
  auto* scope = add_value(command, "--scope", "NAME", options.scope,
                          "cluster, or a site's or a region's name")
                    ->capture_default_str();
  add_value(command, "--timescale", "TEXT", options.timescale,
            "The stamps', as `spanclock now` prints it")
      ->excludes(scope);
  command.add_flag("--trust-one-server", options.trust_one_server,
                   "For a site of one server: its log alone bounds that site's stamps");
  add_duration(
      command, "--margin-ms", options.margin, 1ms,
      "How far a stamp may lie from its event: for a span's edge or an id, the host's width");
  add_json_flag(command, options.json);
}

}  // namespace

void add_utc_commands(CLI::App& app) {
  auto& family =
      add_family(app, {"On a ledger", "utc", "Relate past stamps to UTC, by the servers' logs"});

  auto [convert, converting] = add_command(
      family, run_utc_convert,
      {kInFamily, "convert", "Print the earliest and the latest UTC of each stamp",
       R"(A stamp is nanoseconds, an id, or a span as EARLIEST,LATEST. A span gives bounds on the
moment of its read. A single time or an id gives those of the moment when the time had
that value, which lies within a commit wait on it. Exits 1 if any stamp has no bounds.)"});
  add_value(convert, "stamps", "STAMP", converting.stamps,
            "With none, one from each line of standard input");
  add_log_options(convert, converting);

  auto [report, reporting] = add_command(
      family, run_utc_report,
      {kInFamily, "report", "Give the worst divergence from UTC, breaches and gaps",
       R"(A breach is any stretch in which the logs don't prove the limit. Exits 1 if there is one.
The logs don't know how wide hosts were, so --margin-ms is required too.
  spanclock utc report --log logs --from 2027-01-06 --to 2027-01-07 --limit-ms 50 --margin-ms 10)"});
  add_value(report, "--from", "TIME", reporting.from, "A date or a stamp [the first entry]");
  add_value(report, "--to", "TIME", reporting.to, "Not included [the last entry]");
  add_duration(report, "--limit-ms", reporting.limit, 1ms, "The divergence that is allowed")
      ->required();
  add_log_options(report, reporting);
}

}  // namespace sc::cli
