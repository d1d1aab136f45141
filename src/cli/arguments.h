#pragma once

// The tree of commands. CLI11 is slow to compile, so only the files that declare options see it.

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"

namespace sc::cli {

void add_host_commands(CLI::App& app, int& exit_code);
void add_admin_commands(CLI::App& app, int& exit_code);
void add_setup_commands(CLI::App& app, int& exit_code);
void add_order_command(CLI::App& app, int& exit_code);
void add_utc_commands(CLI::App& app, int& exit_code);

void add_settings_flags(CLI::App& command, SettingsFlags& flags);

// Makes `command` run `function`, and returns the options that it will get.
template <class Options>
Options& bind(CLI::App& command, ExitCode (*function)(const Options&), int& exit_code) {
  const auto options = std::make_shared<Options>();
  command.callback([=, &exit_code] { exit_code = static_cast<int>(function(*options)); });
  return *options;
}

// Unlike CLI::Range, it rejects "nan", and says what it wants in few digits.
CLI::Validator between(double least, double most);

// A number of `unit`s. `Target` is a Duration, or an optional one.
template <class Target>
CLI::Option* add_duration(CLI::App& command, const std::string& name, Target& target, Duration unit,
                          const std::string& help) {
  const auto store = [&target, unit](double count) {
    target = std::chrono::round<Duration>(count * std::chrono::duration<double, std::nano>(unit));
  };
  CLI::Option* option = command.add_option_function<double>(name, store, help);
  if constexpr (std::is_same_v<Target, Duration>) {
    option->default_str(fmt::format("{:g}", std::chrono::duration<double>(target) / unit));
  }
  return option->type_name(unit == 1s ? "SECONDS" : "MS")->check(between(0, 1e6));
}

inline CLI::Option* add_dir(CLI::App& command, std::string& dir, const std::string& help) {
  // An unset shell variable must not mean "here".
  const auto named = [](const std::string& text) { return text.empty() ? "name a folder" : ""; };
  return command.add_option("--dir", dir, help)->type_name("DIR")->check(named, "");
}

inline void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON");
}

}  // namespace sc::cli
