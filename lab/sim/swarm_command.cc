#include "sim/swarm_command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <optional>
#include <thread>

#include "judge/severity.h"
#include "sim/swarm.h"

namespace sc::lab {
namespace {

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
  for (const auto& [kind, seeds] : result.known)
    std::cout << fmt::format("known: {} seeds, first {}: {}\n", seeds.size(), *seeds.begin(), kind);
  std::map<std::pair<bool, std::string>, std::vector<uint64_t>> by_kind;
  size_t wrong = 0;
  Severity worst = Severity::none;
  for (const auto& [seed, failures] : result.failures) {
    const auto found = std::ranges::find(failures, Severity::wrong, severity_of);
    const bool is_wrong = found != failures.end();
    by_kind[{is_wrong, kind_of_failure(is_wrong ? *found : failures.front())}].push_back(seed);
    wrong += is_wrong ? 1 : 0;
    worst = std::max(worst, worst_of(failures));
  }
  for (const auto& [kind, seeds] : by_kind) {
    std::cout << fmt::format("FAILED: {} seeds, first {}: {}{}\n", seeds.size(), seeds.front(),
                             kind.first ? "WRONG ANSWER: " : "", kind.second);
  }
  if (result.failures.empty()) {
    std::cout << fmt::format("PASSED: all {} seeds\n", arguments.options.seeds);
    return 0;
  }
  std::cout << fmt::format("Of {} seeds, {} gave a wrong answer, and {} failed otherwise\n",
                           arguments.options.seeds, wrong, result.failures.size() - wrong);
  std::cout << fmt::format("For a failing seed's scenario file: spanclock-lab swarm --show {}\n",
                           result.failures.begin()->first);
  return static_cast<int>(worst);
}

}  // namespace

void add_swarm_command(CLI::App& app, int& exit_code) {
  const auto many = std::make_shared<SwarmArguments>();
  const CLI::Range seeds(uint64_t{0}, uint64_t{1} << 61U);
  CLI::App* command =
      app.add_subcommand("swarm", "Simulate clusters and faults drawn from many seeds");
  command->add_option("--seeds", many->options.seeds, "How many")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--first", many->options.first, "The first seed")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--jobs", many->options.jobs, "Seeds at a time; default: one for each core")
      ->check(CLI::Range(1, 512));
  command->add_option("--feature-level", "Changes nothing")
      ->check(CLI::Range(kDatedErasLevel, kFeatureLevel));
  command
      ->add_option(
          "--show", many->show,
          "Only print this seed's scenario file; if it fails, with just the faults to blame")
      ->check(seeds);
  command->callback([many, &exit_code] { exit_code = swarm(*many); });
}

}  // namespace sc::lab
