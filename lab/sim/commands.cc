#include "sim/commands.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "sim/simulation.h"
#include "sim/swarm.h"

namespace sc::lab {
namespace {

struct SimArguments {
  std::string file;
  std::string json;
  std::optional<uint64_t> seed;
  bool trace = false;
  double trace_every_ms = 1000;
};

int sim(const SimArguments& arguments) {
  auto scenario = load_scenario(arguments.file);
  if (!scenario) {
    std::cerr << scenario.error() << '\n';
    return 2;
  }
  scenario->seed = arguments.seed.value_or(scenario->seed);
  const SimOptions options{arguments.trace ? &std::cout : nullptr,
                           scaled(1ms, arguments.trace_every_ms), &std::cerr};
  return publish(simulate(*scenario, options), arguments.json);
}

struct SwarmArguments {
  SwarmOptions options{.jobs = std::max(std::thread::hardware_concurrency(), 1U),
                       .log = &std::cerr};
  std::optional<uint64_t> show;
};

int swarm(const SwarmArguments& arguments) {
  if (arguments.show) {
    std::cout << explain_seed(*arguments.show);
    return 0;
  }
  const SwarmResult result = run_swarm(arguments.options);
  for (const auto& [name, count] : result.counts) {
    if (!name.starts_with(' ')) std::cout << fmt::format("{:>14} {}\n", count, name);
    for (const auto& [kind, of_kind] : result.counts) {
      if (name == "faults" && kind.starts_with(' '))
        std::cout << fmt::format("{:>14} {}\n", of_kind, kind);
    }
  }
  std::map<std::string, std::vector<uint64_t>> by_kind;
  for (const auto& [seed, failure] : result.failures)
    by_kind[kind_of_failure(failure)].push_back(seed);
  for (const auto& [kind, seeds] : by_kind)
    std::cout << fmt::format("FAILED: {} seeds, first {}: {}\n", seeds.size(), seeds.front(), kind);
  if (result.failures.empty()) {
    std::cout << fmt::format("PASSED: all {} seeds\n", arguments.options.seeds);
    return 0;
  }
  std::cout << fmt::format("For a failing seed's scenario file: spanclock-lab swarm --show {}\n",
                           result.failures.begin()->first);
  return 1;
}

}  // namespace

void add_sim_commands(CLI::App& app, int& exit_code) {
  const auto one = std::make_shared<SimArguments>();
  CLI::App* command = app.add_subcommand("sim", "Play a scenario in the deterministic simulator");
  command->add_option("FILE", one->file, "The scenario")->required();
  command->add_option("--json", one->json, "Also write the report to this file");
  command->add_option("--seed", one->seed, "Instead of the scenario's");
  command->add_flag("--trace", one->trace,
                    "Print faults, events and each change of a node's state");
  command
      ->add_option("--trace-every", one->trace_every_ms,
                   "Milliseconds between lines of all servers' spans; under 100, frames show too")
      ->check(CLI::Range(0.01, 1e9))
      ->capture_default_str();
  command->callback([one, &exit_code] { exit_code = sim(*one); });

  const auto many = std::make_shared<SwarmArguments>();
  const CLI::Range seeds(uint64_t{0}, uint64_t{1} << 61U);
  command = app.add_subcommand("swarm", "Simulate clusters and faults drawn from many seeds");
  command->add_option("--seeds", many->options.seeds, "How many")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--first", many->options.first, "The first seed")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--jobs", many->options.jobs, "Seeds at a time; default: one for each core")
      ->check(CLI::Range(1, 512));
  command
      ->add_option(
          "--show", many->show,
          "Only print this seed's scenario file; if it fails, with just the faults to blame")
      ->check(seeds);
  command->callback([many, &exit_code] { exit_code = swarm(*many); });
}

}  // namespace sc::lab
