#include "sim/digest_command.h"

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <thread>

#include "sim/digest.h"
#include "sim/draft.h"
#include "sim/simulation.h"
#include "sim/trial.h"

namespace sc::lab {
namespace {

struct DigestArguments {
  std::vector<std::string> paths;
  uint64_t first = 1;
  uint64_t seeds = 0;
  unsigned jobs = std::max(std::thread::hardware_concurrency(), 1U);
};

// Folders also hold other TOML files, but only a scenario has this key.
bool is_scenario(const std::filesystem::path& path) {
  if (path.extension() != ".toml") return false;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("duration_s")) return true;
  }
  return false;
}

std::vector<std::string> scenario_files(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      if (is_scenario(entry.path())) files.push_back(entry.path());
    }
  }
  std::ranges::sort(files);
  return files;
}

// A few scenarios last a day.
Scenario scaled_down(Scenario scenario) {
  scenario.duration = std::min<Duration>(scenario.duration, 40min);
  return thinned(std::move(scenario));
}

Bytes digest_or_error(const Result<Scenario>& scenario) {
  if (!scenario) return encode(std::string("invalid: ") + scenario.error());
  Digest digest;
  simulate(*scenario, {.digest = &digest});
  return encode(digest.hex());
}

int list_digests(const DigestArguments& arguments) {
  const std::vector<std::string> files = scenario_files(arguments.paths);
  const auto seed = [&](uint64_t number) { return arguments.first + number - files.size(); };
  const auto play = [&](uint64_t number) {
    return digest_or_error(number < files.size()
                               ? load_scenario(files[number]).map(scaled_down)
                               : parse_scenario(draw_scenario(seed(number)).text(), "drawn.toml"));
  };
  std::map<uint64_t, std::string> waiting;  // for an earlier line
  uint64_t printed = 0;
  bool complete = true;
  const auto print = [&](uint64_t number, const Result<Bytes>& result) {
    const std::string text = result ? decode<std::string>(*result).value_or("") : result.error();
    complete &= result && !text.starts_with("invalid");
    const std::string name =
        number < files.size() ? files[number] : fmt::format("seed {}", seed(number));
    waiting[number] = fmt::format("{}  {}\n", text, name);
    while (const auto line = waiting.extract(printed)) {
      std::cout << line.mapped();
      ++printed;
    }
  };
  run_trials(files.size() + arguments.seeds, arguments.jobs, play, print);
  return complete ? 0 : 2;
}

}  // namespace

void add_digest_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<DigestArguments>();
  const CLI::Range seeds(uint64_t{0}, uint64_t{1} << 61U);
  CLI::App* command = app.add_subcommand(
      "digest", "List a digest of all packets and pages for each scenario, to compare two builds");
  command
      ->add_option("PATHS", arguments->paths,
                   "Scenario files, or folders to search; large scenarios are scaled down")
      ->check(CLI::ExistingPath);
  command->add_option("--seeds", arguments->seeds, "Also this many of the swarm's seeds")
      ->check(seeds);
  command->add_option("--first", arguments->first, "The first seed")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--jobs", arguments->jobs, "Runs at a time; default: one for each core")
      ->check(CLI::Range(1, 512));
  command->require_option();
  command->callback([arguments, &exit_code] { exit_code = list_digests(*arguments); });
}

}  // namespace sc::lab
