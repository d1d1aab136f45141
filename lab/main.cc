// spanclock-lab: runs scenarios, on real processes or in the simulator.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "html/html.h"
#include "machines/commands.h"
#include "platform/os/process.h"
#include "run/block.h"
#include "run/demo.h"
#include "run/progress.h"
#include "sim/digest.h"
#include "sim/digest_command.h"
#include "sim/simulation.h"
#include "sim/swarm_command.h"

namespace sc::lab {
namespace {

constexpr int kCouldNotRun = 2;

struct Arguments {
  std::string scenario;
  Overrides overrides;
  RunOptions options;
  std::string json;
  std::string html;
  std::string gauges;
  bool quiet = false;
  bool trace = false;
  bool digest = false;
  double trace_every_ms = 1000;
  size_t threads = usable_cores();
  Block block;
};

int complain(const std::string& error) {
  fmt::print(stderr, "spanclock-lab: {}\n", error);
  return kCouldNotRun;
}

Result<> write_html(std::string_view report_json, const std::string& path) {
  return html_report(report_json).and_then([&](const std::string& page) -> Result<> {
    std::ofstream file(path);
    if (!(file << page).flush()) return fail("can't write {}: {}", path, last_error());
    return {};
  });
}

// A misspelt folder should not cost a whole run.
Result<> check_outputs(const Arguments& arguments) {
  for (const FilePath path : {arguments.json, arguments.html, arguments.gauges}) {
    if (path.empty()) continue;
    std::error_code ignored;
    if (is_directory(path, ignored)) return fail("{} is a folder; name a file", path.string());
    const FilePath place = exists(path, ignored) ? path : absolute(path).parent_path();
    if (access(place.c_str(), W_OK) != 0)
      return fail("can't write {}: {}", path.string(), last_error());
  }
  return {};
}

int conclude(const Result<Report>& report, const Arguments& arguments) {
  if (!report) return complain(report.error());
  const int code = publish(*report, arguments.json);
  if (arguments.html.empty()) return code;
  const Result<> written = write_html(to_json(*report), arguments.html);
  return written ? code : complain(written.error());
}

Result<Report> run_file(Arguments& arguments) {
  const auto scenario =
      load_with_overrides(arguments.scenario, arguments.overrides, arguments.options.notes);
  if (!scenario) return tl::unexpected(scenario.error());
  Progress progress;
  Spectator nobody;
  return Workspace::create(arguments.options.keep).and_then([&](const auto& workspace) {
    return run_scenario(*scenario, arguments.options, *workspace,
                        arguments.quiet ? nobody : progress);
  });
}

Result<Report> simulate_file(const Arguments& arguments) {
  std::vector<std::string> notes;
  Digest digest;
  std::ofstream gauges;
  if (!arguments.gauges.empty()) gauges.open(arguments.gauges);
  const SimOptions options{.trace = arguments.trace ? &std::cout : nullptr,
                           .trace_every = scaled(1ms, arguments.trace_every_ms),
                           .progress = arguments.quiet ? nullptr : &std::cerr,
                           .digest = arguments.digest ? &digest : nullptr,
                           .gauges = gauges.is_open() ? &gauges : nullptr,
                           .threads = arguments.threads};
  return load_with_overrides(arguments.scenario, arguments.overrides, notes)
      .map([&](const Scenario& scenario) {
        Report report = simulate(scenario, options);
        report.notes.insert(report.notes.begin(), notes.begin(), notes.end());
        if (arguments.digest) report.notes.push_back("digest " + digest.hex());
        if (!gauges.flush() && !arguments.gauges.empty())
          report.failures.push_back(fmt::format("can't write {}", arguments.gauges));
        return report;
      });
}

void add_outputs(CLI::App& command, Arguments& arguments) {
  command.add_option("--json", arguments.json, "Write the report as JSON")->type_name("FILE");
  command.add_option("--html", arguments.html, "Write the report as a web page")->type_name("FILE");
}

void add_keep(CLI::App& command, Arguments& arguments) {
  command
      .add_option("--keep", arguments.options.keep, "Keep logs, events and disks in a new folder")
      ->type_name("FOLDER");
}

void add_scenario(CLI::App& command, Arguments& arguments) {
  command.add_option("FILE", arguments.scenario, "The scenario")->required();
  add_outputs(command, arguments);
  command.add_option("--seed", arguments.overrides.seed, "Instead of the file's seed")
      ->check(CLI::NonNegativeNumber.description(""));
  command
      .add_option("--set", arguments.overrides.assignments,
                  "Change a key of the file, such as settings.poll_ms=100; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--scale", arguments.overrides.scale, "Multiply hosts, stamps and storms by this")
      ->check(CLI::Range(0.0001, 100.0));
  command.add_flag("--quiet", arguments.quiet, "Show no progress");
}

void add_run(CLI::App& app, Arguments& arguments, int& exit_code) {
  CLI::App& run = *app.add_subcommand("run", "Run a scenario on real processes");
  add_scenario(run, arguments);
  add_keep(run, arguments);
  CLI::Option* crowd =
      run.add_flag("--crowd", arguments.options.crowd,
                   "Run all agents inside the lab, on shared sockets and with no pages");
  run.add_flag("--xdp", arguments.options.xdp, "A crowd and its servers use AF_XDP; needs root")
      ->needs(crowd);
  run.add_option("--hosts-per-process", arguments.options.hosts_per_process,
                 "Agents that share a process; by default 1 if the machine allows")
      ->check(CLI::Range(1U, kLargestPack))
      ->excludes(crowd);
  run.add_option_function<std::string>(
         "--lans",
         [&](const std::string& by) {
           arguments.options.lans = by == "relay" ? Lans::relay : Lans::endpoints;
         },
         "What delays packets within a site; by default the endpoints from 2,000 hosts on")
      ->check(CLI::IsMember({"relay", "endpoints"}))
      ->excludes(crowd);
  run.add_option("--server-cores", arguments.options.server_cores,
                 "Hold each server to this many cores, which nothing else of the run uses")
      ->check(CLI::Range(1U, 256U));
  run.callback([&] {
    exit_code =
        conclude(check_outputs(arguments).and_then([&] { return run_file(arguments); }), arguments);
  });
}

void add_sim(CLI::App& app, Arguments& arguments, int& exit_code) {
  CLI::App& sim = *app.add_subcommand("sim", "Play a scenario in the deterministic simulator");
  add_scenario(sim, arguments);
  sim.add_flag("--trace", arguments.trace,
               "Print faults, events and each change of a node's state");
  sim.add_option("--gauges", arguments.gauges,
                 "Write each site's widths, their parts and its servers' load, as lines of JSON")
      ->type_name("FILE");
  sim.add_option("--threads", arguments.threads,
                 "For sites that play in parallel; default: one for each core")
      ->check(CLI::Range(1, 512));
  sim.add_flag("--digest", arguments.digest, "Note a digest of all packets and pages");
  sim.add_option("--trace-every", arguments.trace_every_ms,
                 "Milliseconds between lines of all servers' spans; under 100, frames show too")
      ->check(CLI::Range(0.01, 1e9))
      ->capture_default_str();
  sim.callback([&] {
    exit_code = conclude(
        check_outputs(arguments).and_then([&] { return simulate_file(arguments); }), arguments);
  });
}

void add_demo(CLI::App& app, Arguments& arguments, int& exit_code) {
  CLI::App& demo = *app.add_subcommand("demo", "Watch hosts stamp a ledger while the steerer dies");
  add_outputs(demo, arguments);
  add_keep(demo, arguments);
  demo.callback([&] {
    exit_code = conclude(
        check_outputs(arguments).and_then([&] { return run_demo(arguments.options); }), arguments);
  });
}

void add_html(CLI::App& app, Arguments& arguments, int& exit_code) {
  CLI::App& html = *app.add_subcommand("html", "Turn a JSON report into a web page");
  html.add_option("REPORT", arguments.json, "From --json")->required();
  html.add_option("PAGE", arguments.html, "The file to write")->required();
  html.callback([&] {
    const Result<> written = read_file(arguments.json).and_then([&](const std::string& report) {
      return write_html(report, arguments.html);
    });
    if (!written) exit_code = complain(written.error());
  });
}

// Only the lab itself starts these.
void add_keepers(CLI::App& app, Block& block, int& exit_code) {
  for (const auto& [name, body] : {std::pair{"pack", &run_pack}, {"warden", &run_warden}}) {
    CLI::App& keeper = *app.add_subcommand(name)->group("");
    keeper.add_option("SLOTS", block.slot_file)->required();
    keeper.add_option("CONFIGS", block.config_folder)->required();
    keeper.add_option("LOGS", block.log_folder)->required();
    keeper.add_option("HOSTS", block.hosts)->required();
    keeper.callback([&block, &exit_code, run = body] {
      if (const Result<> done = run(block); !done) exit_code = complain(done.error());
    });
  }
}

// A large simulation touches gigabytes at random, and glibc's malloc takes huge pages only if it is
// told as the process starts. If this fails, the run is only slower.
void restart_on_huge_pages(char** argv) {
  constexpr const char* kTunables = "GLIBC_TUNABLES";
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet
  if (getenv(kTunables) != nullptr || setenv(kTunables, "glibc.malloc.hugetlb=1", 0) != 0) return;
  // NOLINTEND(concurrency-mt-unsafe)
  std::error_code ignored;
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), argv);
}

int run_lab(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "sim") restart_on_huge_pages(argv);
  CLI::App app{"Puts a Spanclock cluster through a scenario of faults, and checks every promise.",
               "spanclock-lab"};
  app.footer("Exit codes: 0 everything held, 1 something did not, 2 the run could not be made.");
  app.require_subcommand(1);
  Arguments arguments;
  int exit_code = 0;
  add_run(app, arguments, exit_code);
  add_sim(app, arguments, exit_code);
  add_swarm_command(app, exit_code);
  add_digest_command(app, exit_code);
  add_machine_commands(app, exit_code);
  add_demo(app, arguments, exit_code);
  add_html(app, arguments, exit_code);
  add_keepers(app, arguments.block, exit_code);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  return exit_code;
}

}  // namespace
}  // namespace sc::lab

int main(int argc, char** argv) {
  try {
    return sc::lab::run_lab(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "spanclock-lab: %s\n", error.what());
    return sc::lab::kCouldNotRun;
  }
}
