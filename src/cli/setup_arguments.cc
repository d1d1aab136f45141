#include "cli/arguments.h"

namespace sc::cli {
namespace {

constexpr const char* kGroup = "Setting up";

void add_init(CLI::App& app, int& exit_code) {
  auto& command = *app.add_subcommand("init", "Write the keys and configuration of a new cluster")
                       ->group(kGroup)
                       ->footer(R"(It never overwrites a cluster. Examples:
  spanclock init --dir prod --server s1,east,10.0.0.1 --server s2,east,10.0.0.2 --server s3,east,10.0.0.3
  spanclock init --dir prod --from cluster.toml --round-trip east,west,16)");
  auto& options = bind(command, run_init, exit_code);
  add_dir(command, options.dir, "The folder to write")->required();
  auto& flags = *command.add_option_group("Instead of --from");
  flags.add_option("--server", options.servers, "A founding server; repeat it for each")
      ->type_name("NAME,SITE,HOST[:PORT][,WAN_HOST[:PORT]]");
  add_settings_flags(flags, options.settings);
  flags
      .add_option("--oscillator-ppm", options.settings.oscillator_ppm,
                  "How far any machine's oscillator may be off [100]")
      ->type_name("PPM");
  flags
      .add_option("--slew-ppm", options.settings.slew_ppm,
                  "How fast cluster time may be steered [1.5 times that]")
      ->type_name("PPM");
  add_duration(flags, "--refuse-ms", options.settings.refuse, 1ms,
               "Reads fail past this half-width [250]");
  command.add_option("--chronyd", options.chronyd, "Where each reference for UTC asks its chronyd")
      ->type_name("IP:PORT")
      ->capture_default_str();
  command.add_option("--from", options.description, "A cluster description, in TOML")
      ->type_name("FILE");
  command
      .add_option("--round-trip", options.round_trips,
                  "A measured round trip, used only to say what width to expect")
      ->type_name("SITE,SITE,MS");
  add_json_flag(command, options.json);
}

void add_cluster(CLI::App& app, int& exit_code) {
  auto& command =
      *app.add_subcommand("cluster", "Run a whole cluster on this machine")
           ->group(kGroup)
           ->require_subcommand(1)
           ->add_subcommand("up", "Start a local cluster, and stay in the foreground")
           ->group("Commands")
           ->footer(
               R"(It prints a line that starts with "ready" once every host can read. DIR/cluster.json
lists each node's process and command line. SIGINT or SIGTERM stops them all. A node
that dies is not restarted. On a DIR used before, it carries on with that cluster.)");
  auto& options = bind(command, run_cluster_up, exit_code);
  add_dir(command, options.dir, "The cluster's folder")->required();
  command.add_option("--servers", options.servers, "How many servers [3]")
      ->type_name("N")
      ->check(between(1, kMostServers));
  command.add_option("--hosts", options.hosts, "How many hosts [1]")
      ->type_name("N")
      ->check(between(0, kMostLocalHosts));
  command.add_option("--sites", options.sites, "Deal the nodes out over this many sites [1]")
      ->type_name("N")
      ->check(between(1, kMostSites));
  command
      .add_option("--drift-ppm", options.drift_ppm,
                  "Run on software clocks, alternately this fast and this slow")
      ->type_name("PPM")
      ->check(between(0, kMostLocalDriftPpm));
  add_duration(command, "--timeout", options.timeout, 1s, "Give up if it isn't ready by then");
}

template <class Function>
std::pair<CLI::App&, KeyOptions&> add_key_verb(CLI::App& family, const char* name,
                                               const char* summary, Function run, int& exit_code) {
  auto& command = *family.add_subcommand(name, summary)->group("Commands");
  auto& options = bind(command, run, exit_code);
  add_dir(command, options.dir, "The folder from `init`")->required();
  add_json_flag(command, options.json);
  return {command, options};
}

void add_key(CLI::App& app, int& exit_code) {
  auto& family = *app.add_subcommand("key", "Issue, list and rotate keys")
                      ->group(kGroup)
                      ->require_subcommand(1);
  auto [issue, issued] =
      add_key_verb(family, "issue", "Write a new host key, with an agent's configuration",
                   run_key_issue, exit_code);
  issue.footer(
      "Whoever holds a host key can forge time for the hosts that share it, and no others.");
  issue.add_option("name", issued.name, "Names the folder DIR/hosts/NAME")->required();
  issue.add_option("--site", issued.site, "The hosts' site [NAME]");

  auto [rotate, rotated] = add_key_verb(family, "rotate", "Take one step of replacing every key",
                                        run_key_rotate, exit_code);
  rotate.footer(
      R"(The steps are `add` (accept new keys), `use` (send with them) and `retire` (forget
the old). After each, copy the key files to every node and send it SIGHUP.
No node loses touch as long as all are at most one step apart, so `use` and
`retire` first ask the cluster whether every server and host has taken the last step.)");
  rotate.add_flag("--force", rotated.force, "Don't ask the cluster");
  add_duration(rotate, "--timeout", rotated.timeout, 1s, "How long to wait for the last nodes");
  rotate.add_option("step", rotated.step)
      ->required()
      ->check(CLI::IsMember({"add", "use", "retire"}));

  add_key_verb(family, "list", "List the key files and their generations", run_key_list, exit_code);
}

}  // namespace

void add_setup_commands(CLI::App& app, int& exit_code) {
  for (const auto add : {add_cluster, add_init, add_key}) add(app, exit_code);
}

}  // namespace sc::cli
