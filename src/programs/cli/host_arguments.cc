#include "programs/cli/arguments.h"

namespace sc::cli {
namespace {

constexpr const char* kGroup = "On a host";

CLI::Option* add_page(CLI::App& command, std::string& page) {
  return add_value(command, "--page", "PATH", page,
                   "The agent's page [$SPANCLOCK_PAGE, or /run/spanclock/page]");
}

void add_scope(CLI::App& command, std::string& scope) {
  add_value(command, "--scope", "NAME", scope, "cluster, site, or the name of this host's region")
      ->capture_default_str();
}

void add_now(CLI::App& app) {
  auto [command, options] =
      add_command(app, run_now,
                  {kGroup, "now", "Print a span that contains cluster time",
                   "Exits 1, with the reason, if the read is refused, and 3 if a remote "
                   "read gets no answer."});
  auto* page = add_page(command, options.page);
  auto* remote =
      command.add_flag("--remote", options.remote, "Ask the servers, and trust no local clock")
          ->excludes(page);
  add_value(command, "--config", "FILE", options.config,
            "An agent's configuration [$SPANCLOCK_SEEDS, or /etc/spanclock/agent.toml]")
      ->needs(remote);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up after this long")->needs(remote);
  add_scope(command, options.scope);
  command.add_flag("--utc", options.utc, "Print an interval that contains UTC instead");
  add_json_flag(command, options.json);
}

void add_wait(CLI::App& app) {
  auto [command, options] = add_command(
      app, run_wait,
      {kGroup, "wait", "Wait until a time is certainly past (commit wait), or until reads work",
       R"(With no time, it waits until reads work, takes a stamp, waits until that is certainly
past, and prints it. Every stamp taken afterwards, on any host, then ends later.
Exits 3 on a timeout.)"});
  add_page(command, options.page);
  auto* past =
      add_value(command, "time,--past", "NS", options.past_ns, "Nanoseconds: a stamp's latest_ns")
          ->check(between(0, 4e18));
  command.add_flag("--ready", options.ready, "Only wait until reads work")->excludes(past);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up after this long");
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_why(CLI::App& app) {
  auto [command, options] = add_command(
      app, run_why,
      {kGroup, "why", "Explain this host's width, and list each server with its verdict",
       "It reads only the page, so it works while the agent or the network is down."});
  add_page(command, options.page);
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_doubtful(CLI::App& app) {
  auto [command, options] = add_command(
      app, run_doubtful,
      {kGroup, "doubtful", "List this host's doubtful windows and clear times, for `order`",
       R"(It prints JSON Lines for `spanclock order --doubtful`. First it waits until the agent has
synced three times, which tests all earlier reads. Exits 3 on a timeout.
The list starts anew at a reboot, so save it before each.)"});
  add_value(command, "--host", "NAME", options.host, "What the ledger calls this host")->required();
  add_page(command, options.page);
  add_scope(command, options.scope);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up after this long");
}

void add_health(CLI::App& app) {
  auto [command, options] =
      add_command(app, run_health,
                  {kGroup, "health", "Check that this host reads a narrow, fresh span",
                   "Exits 0 if it does, and 4 with the reason if it doesn't. Without "
                   "--scope,\nit checks every scope that this host has."});
  options.scope.clear();
  add_page(command, options.page);
  add_duration(command, "--limit-ms", options.limit, 1ms,
               "The half-width to stay under [the expected one]");
  add_duration(command, "--wall-offset-ms", options.wall_offset, 1ms,
               "Also require the system clock to be provably this near to cluster time");
  add_scope(command, options.scope);
  add_json_flag(command, options.json);
}

void add_metrics(CLI::App& app) {
  auto [command, options] =
      add_command(app, run_metrics,
                  {kGroup, "metrics", "Export this host's metrics for Prometheus",
                   R"(They come from the page, so they cost the agent nothing. Examples:
  spanclock metrics --output /var/lib/prometheus/node-exporter/spanclock.prom
  spanclock metrics --serve)"});
  add_page(command, options.page);
  auto* output = add_value(command, "--output", "FILE", options.output,
                           "Replace this file, instead of printing");
  auto* serve = command.add_flag("--serve", options.serve, "Serve /metrics and /healthz over HTTP")
                    ->excludes(output);
  add_value(command, "--listen", "IP:PORT", options.listen, "Where to serve")
      ->capture_default_str()
      ->needs(serve);
}

}  // namespace

void add_host_commands(CLI::App& app) {
  for (const auto add : {add_now, add_wait, add_why, add_doubtful, add_health, add_metrics})
    add(app);
}

}  // namespace sc::cli
