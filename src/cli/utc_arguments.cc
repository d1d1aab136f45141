#include "cli/arguments.h"

namespace sc::cli {
namespace {

void add_log_options(CLI::App& command, UtcLogOptions& options) {
  command
      .add_option("--log", options.logs, "A server's log, or a folder of them; repeat it for more")
      ->type_name("PATH")
      ->default_str(options.logs.front())
      ->allow_extra_args(false);
  auto* scope =
      command.add_option("--scope", options.scope, "cluster, or a site's or a region's name")
          ->type_name("NAME")
          ->capture_default_str();
  command.add_option("--timescale", options.timescale, "The stamps', as `spanclock now` prints it")
      ->type_name("TEXT")
      ->excludes(scope);
  add_duration(
      command, "--margin-ms", options.margin, 1ms,
      "How far a stamp may lie from its event: for a span's edge or an id, the host's width");
  add_json_flag(command, options.json);
}

}  // namespace

void add_utc_commands(CLI::App& app, int& exit_code) {
  auto& family = *app.add_subcommand("utc", "Relate past stamps to UTC, by the servers' logs")
                      ->group("On a ledger")
                      ->require_subcommand(1);

  auto& convert =
      *family.add_subcommand("convert", "Print the earliest and the latest UTC of each stamp")
           ->group("Commands")
           ->footer(
               R"(A stamp is nanoseconds, an id, or a span as EARLIEST,LATEST. A span gives bounds on the
moment of its read. A single time or an id gives those of the moment when the time had
that value, which lies within a commit wait on it. Exits 1 if any stamp has no bounds.)");
  auto& converting = bind(convert, run_utc_convert, exit_code);
  convert
      .add_option("stamps", converting.stamps, "With none, one from each line of standard input")
      ->type_name("STAMP");
  add_log_options(convert, converting);

  auto& report =
      *family.add_subcommand("report", "Give the worst divergence from UTC, breaches and gaps")
           ->group("Commands")
           ->footer(
               R"(A breach is any stretch in which the logs don't prove the limit. Exits 1 if there is one.
The logs don't know how wide hosts were, so --margin-ms is required too.
  spanclock utc report --log logs --from 2027-01-06 --to 2027-01-07 --limit-ms 50 --margin-ms 10)");
  auto& reporting = bind(report, run_utc_report, exit_code);
  report.add_option("--from", reporting.from, "A date or a stamp [the first entry]")
      ->type_name("TIME");
  report.add_option("--to", reporting.to, "Not included [the last entry]")->type_name("TIME");
  add_duration(report, "--limit-ms", reporting.limit, 1ms, "The divergence that is allowed")
      ->required();
  add_log_options(report, reporting);
}

}  // namespace sc::cli
