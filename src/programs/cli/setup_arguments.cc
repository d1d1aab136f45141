#include "programs/cli/arguments.h"

namespace sc::cli {
namespace {

constexpr const char* kGroup = "Setting up";

// Left out of the help, since every new cluster rises to the newest level. Old scripts pass it.
void add_founding_level(CLI::App& command, std::optional<uint32_t>& level) {
  add_value(command, "--feature-level", "N", level, "The feature level of a new cluster")
      ->group("")
      ->check(between(kDatedErasLevel, kFeatureLevel));
}

void add_init(CLI::App& app) {
  auto [command, options] =
      add_command(app, run_init,
                  {kGroup, "init", "Write the keys and configuration of a new cluster",
                   R"(It never overwrites a cluster. Examples:
  spanclock init --dir prod --server s1,east,10.0.0.1 --server s2,east,10.0.0.2 --server s3,east,10.0.0.3
  spanclock init --dir prod --from cluster.toml --round-trip east,west,16)"});
  add_dir(command, options.dir, "The folder to write")->required();
  auto& flags = *command.add_option_group("Instead of --from");
  add_value(flags, "--server", "NAME,SITE,HOST[:PORT][,WAN_HOST[:PORT]]", options.servers,
            "A founding server; repeat it for each");
  add_value(flags, "--zone", "NAME,SERVER[,SERVER...]", options.zones,
            "The servers in an availability zone, only to check the plan");
  add_settings_flags(flags, options.settings);
  add_value(flags, "--oscillator-ppm", "PPM", options.settings.oscillator_ppm,
            "How far any machine's oscillator may be off [100]");
  add_value(flags, "--slew-ppm", "PPM", options.settings.slew_ppm,
            "How fast cluster time may be steered [1.5 times that]");
  add_duration(flags, "--refuse-ms", options.settings.refuse, 1ms,
               "Reads fail past this half-width [250]");
  add_founding_level(flags, options.settings.feature_level);
  add_value(command, "--chronyd", "IP:PORT", options.chronyd,
            "Where each reference for UTC asks its chronyd")
      ->capture_default_str();
  command.add_flag("--expose-http", options.expose_http,
                   "Serve metrics and the status page on every address, with no key");
  add_value(command, "--from", "FILE", options.description, "A cluster description, in TOML");
  add_value(command, "--round-trip", "SITE,SITE,MS", options.round_trips,
            "A measured round trip between sites or within one, only to estimate commit waits");
  add_json_flag(command, options.json);
}

void add_cluster(CLI::App& app) {
  auto& family = add_family(app, {kGroup, "cluster", "Run a whole cluster on this machine"});
  auto [command, options] = add_command(
      family, run_cluster_up,
      {kInFamily, "up", "Start a local cluster, and stay in the foreground",
       R"(It prints a line that starts with "ready" once every host can read. DIR/cluster.json
lists each node's process and command line. SIGINT or SIGTERM stops them all. A node
that dies is not restarted. On a DIR used before, it carries on with that cluster.)"});
  add_dir(command, options.dir, "The cluster's folder")->required();
  add_value(command, "--servers", "N", options.servers, "How many servers [3]")
      ->check(between(1, kMostServers));
  add_value(command, "--hosts", "N", options.hosts, "How many hosts [1]")
      ->check(between(0, kMostLocalHosts));
  add_value(command, "--sites", "N", options.sites, "Deal the nodes out over this many sites [1]")
      ->check(between(1, kMostSites));
  add_value(command, "--drift-ppm", "PPM", options.drift_ppm,
            "Run on software clocks, alternately this fast and this slow")
      ->check(between(0, kMostLocalDriftPpm));
  add_founding_level(command, options.feature_level);
  add_duration(command, "--timeout", options.timeout, 1s, "Give up if it isn't ready by then");
}

auto add_key_verb(CLI::App& family, void (*run)(const KeyOptions&), const Help& help) {
  const auto added = add_command(family, run, help);
  add_dir(added.first, added.second.dir, "The folder from `init`")->required();
  add_json_flag(added.first, added.second.json);
  return added;
}

void add_key(CLI::App& app) {
  auto& family = add_family(app, {kGroup, "key", "Issue, list and rotate keys"});
  auto [issue, issued] = add_key_verb(
      family, run_key_issue,
      {kInFamily, "issue", "Write a new host key, with an agent's configuration",
       "Whoever holds a host key can forge time for the hosts that share it, and no others."});
  issue.add_option("name", issued.name, "Names the folder DIR/hosts/NAME")->required();
  issue.add_option("--site", issued.site, "The hosts' site [NAME]");

  add_key_verb(family, run_key_read_only,
               {kInFamily, "read-only", "Write a key and a configuration that can change nothing",
                "Give DIR/read-only.toml as --config to `status`, `hosts`, `member list`,\n"
                "`member wait-to-stop` and `settings show`."});

  auto [rotate, rotated] = add_key_verb(
      family, run_key_rotate,
      {kInFamily, "rotate", "Take one step of replacing every key",
       R"(The steps are `add` (accept new keys), `use` (send with them) and `retire` (forget
the old). After each, copy the key files to every node and send it SIGHUP.
No node loses touch as long as all are at most one step apart, so `use` and
`retire` first ask the cluster whether every server and host has taken the last step.
Every step refuses if the servers have later keys than the folder.)"});
  rotate.add_flag("--force", rotated.force, "Don't ask the cluster");
  add_duration(rotate, "--timeout", rotated.timeout, 1s, "How long to wait for the last nodes");
  rotate.add_option("step", rotated.step)
      ->required()
      ->check(CLI::IsMember({"add", "use", "retire"}));

  add_key_verb(family, run_key_list,
               {kInFamily, "list", "List the key files and their generations"});
}

void add_hold_ports(CLI::App& app) {
  auto [command, options] = add_command(
      app, run_hold_ports,
      {kGroup, "hold-ports", "Keep other users from a daemon's ports while it is down",
       R"(The systemd units do this by themselves. Elsewhere, run it as the daemon's user from the
boot on, and give the daemon SPANCLOCK_PORTS_HELD=1. It runs until SIGINT or SIGTERM,
or exits at once if there is no port from 1024 up to hold.)"});
  command.add_option("config", options.config, "The server.toml or agent.toml")->required();
}

}  // namespace

void add_setup_commands(CLI::App& app) {
  for (const auto add : {add_cluster, add_init, add_key, add_hold_ports}) add(app);
}

}  // namespace sc::cli
