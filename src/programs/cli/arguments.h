#pragma once

// The tree of commands. CLI11 is slow to compile, so only the files that declare options see it.

#include <CLI/CLI.hpp>
#include <memory>

#include "programs/cli/commands.h"

namespace sc::cli {

void add_host_commands(CLI::App& app);
void add_admin_commands(CLI::App& app);
void add_setup_commands(CLI::App& app);
void add_order_command(CLI::App& app);
void add_utc_commands(CLI::App& app);

void add_settings_flags(CLI::App& command, SettingsFlags& flags);

// Where a command stands in the help, and what that says of it.
struct Help {
  const char* group;
  const char* name;
  const char* summary;
  const char* details = "";
};

inline constexpr const char* kInFamily = "Commands";

// One that only holds others.
inline CLI::App& add_family(CLI::App& app, const Help& help) {
  return *app.add_subcommand(help.name, help.summary)->group(help.group)->require_subcommand(1);
}

// Returns the command, and the options that `run` will get.
template <class Options>
std::pair<CLI::App&, Options&> add_command(CLI::App& parent, void (*run)(const Options&),
                                           const Help& help) {
  const auto options = std::make_shared<Options>();
  auto* command = parent.add_subcommand(help.name, help.summary)->group(help.group);
  return {*command->footer(help.details)->callback([=] { run(*options); }), *options};
}

// Admits only decimal digits, and drops leading zeros, after which CLI11 would read octal.
CLI::Validator decimal();

template <class T>
concept WholeNumber = std::integral<T> && !std::same_as<T, bool>;

// `form` is how the help shows the value.
template <class Target>
CLI::Option* add_value(CLI::App& command, const char* name, const char* form, Target& target,
                       const char* help) {
  CLI::Option* option = command.add_option(name, target, help)->type_name(form);
  constexpr bool kWhole = WholeNumber<Target> || requires {
    requires WholeNumber<std::remove_reference_t<decltype(*target)>>;
  };
  return kWhole ? option->transform(decimal()) : option;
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
  return command.add_option("--dir", dir, help)->type_name("DIR");
}

inline void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON");
}

}  // namespace sc::cli
