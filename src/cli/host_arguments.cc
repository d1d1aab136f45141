#include "cli/arguments.h"

namespace sc::cli {
namespace {

CLI::App& add_command(CLI::App& app, const char* name, const char* summary, const char* details) {
  return *app.add_subcommand(name, summary)->group("On a host")->footer(details);
}

CLI::Option* add_page(CLI::App& command, std::string& page) {
  return command
      .add_option("--page", page, "The agent's page [$SPANCLOCK_PAGE, or /run/spanclock/page]")
      ->type_name("PATH");
}

void add_scope(CLI::App& command, std::string& scope) {
  command.add_option("--scope", scope, "cluster, site, or the name of this host's region")
      ->type_name("NAME")
      ->capture_default_str();
}

void add_now(CLI::App& app, int& exit_code) {
  auto& command = add_command(app, "now", "Print a span that contains cluster time",
                              "Exits 1, with the reason, if the read is refused, and 3 if a remote "
                              "read gets no answer.");
  auto& options = bind(command, run_now, exit_code);
  auto* page = add_page(command, options.page);
  auto* remote =
      command.add_flag("--remote", options.remote, "Ask the servers, and trust no local clock")
          ->excludes(page);
  command.add_option("--config", options.config, "An agent's configuration")
      ->type_name("FILE")
      ->capture_default_str()
      ->needs(remote);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up after this long")->needs(remote);
  add_scope(command, options.scope);
  command.add_flag("--utc", options.utc, "Print an interval that contains UTC instead");
  add_json_flag(command, options.json);
}

void add_wait(CLI::App& app, int& exit_code) {
  auto& command = add_command(
      app, "wait", "Wait until a time is certainly past (commit wait), or until reads work",
      R"(With no time, it waits until reads work, takes a stamp, waits until that is certainly
past, and prints it. Every stamp taken afterwards, on any host, then ends later.
Exits 3 on a timeout.)");
  auto& options = bind(command, run_wait, exit_code);
  add_page(command, options.page);
  auto* past =
      command.add_option("time,--past", options.past_ns, "Nanoseconds: a stamp's latest_ns")
          ->type_name("NS")
          ->check(between(0, 4e18));
  command.add_flag("--ready", options.ready, "Only wait until reads work")->excludes(past);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up after this long");
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_why(CLI::App& app, int& exit_code) {
  auto& command =
      add_command(app, "why", "Explain this host's width, and list each server with its verdict",
                  "It reads only the page, so it works while the agent or the network is down.");
  auto& options = bind(command, run_why, exit_code);
  add_page(command, options.page);
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_health(CLI::App& app, int& exit_code) {
  auto& command = add_command(app, "health", "Check that this host reads a narrow, fresh span",
                              "Exits 0 if it does, and 4 with the reason if it doesn't. Without "
                              "--scope,\nit checks every scope that this host has.");
  auto& options = bind(command, run_health, exit_code);
  options.scope.clear();
  add_page(command, options.page);
  add_duration(command, "--limit-ms", options.limit, 1ms, "The half-width to stay under");
  add_duration(command, "--wall-offset-ms", options.wall_offset, 1ms,
               "Also require the system clock to be provably this near to cluster time");
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_metrics(CLI::App& app, int& exit_code) {
  auto& command = add_command(app, "metrics", "Export this host's metrics for Prometheus",
                              R"(They come from the page, so they cost the agent nothing. Examples:
  spanclock metrics --output /var/lib/prometheus/node-exporter/spanclock.prom
  spanclock metrics --serve)");
  auto& options = bind(command, run_metrics, exit_code);
  add_page(command, options.page);
  auto* output =
      command.add_option("--output", options.output, "Replace this file, instead of printing")
          ->type_name("FILE");
  auto* serve = command.add_flag("--serve", options.serve, "Serve /metrics and /healthz over HTTP")
                    ->excludes(output);
  command.add_option("--listen", options.listen, "Where to serve")
      ->type_name("IP:PORT")
      ->capture_default_str()
      ->needs(serve);
}

}  // namespace

void add_host_commands(CLI::App& app, int& exit_code) {
  for (const auto add : {add_now, add_wait, add_why, add_health, add_metrics}) add(app, exit_code);
}

}  // namespace sc::cli
