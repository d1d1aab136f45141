#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <exception>
#include <new>
#include <set>

#include "platform/os/process.h"
#include "programs/cli/arguments.h"

namespace sc::cli {

namespace {

constexpr const char* kFooter = R"(Try it on one machine:
  spanclock cluster up --dir demo --servers 3 --hosts 2

Exit codes: 0 done; 1 refused, or the answer is no; 2 bad arguments or files, or the
command itself failed; 3 no answer in time (a change may still take effect); 4 unhealthy.)";

// The innermost command that was named, as it is typed.
std::pair<const CLI::App*, std::string> chosen_command(const CLI::App& app) {
  const CLI::App* command = &app;
  std::string words = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    words += " " + command->get_name();
  }
  return {command, words};
}

Stop usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const auto [command, words] = chosen_command(app);
  std::string problem = error.what();
  // CLI11 reports what is missing before what it doesn't know, which is often the cause.
  auto unknown = app.remaining(true);
  std::erase(unknown, "--");  // it ends the options, and is listed with them all the same
  if (!unknown.empty()) {
    problem = fmt::format("'{}' is no command or option here", unknown.front());
  } else if (command->get_require_subcommand_min() > 0) {
    note(command->help(
        words.substr(0, words.rfind(' ') == std::string::npos ? 0 : words.rfind(' '))));
    return Stop(ExitCode::bad_input);
  }
  return Stop(ExitCode::bad_input, fmt::format("{}\nSee `{} --help`.", problem, words));
}

// An unset shell variable must not count as an option that was left out.
// NOLINTNEXTLINE(misc-no-recursion): commands and groups of options nest three deep
void reject_empty_values(const CLI::App& command) {
  static const std::set<std::string> kMayNameNoField{"--timescale-field", "--host-field",
                                                     "--id-field"};
  for (const CLI::Option* option : command.get_options()) {
    if (std::ranges::count(option->results(), "") > 0 &&
        !kMayNameNoField.contains(option->get_name()))
      throw CLI::ValidationError(option->get_name(), "its value is empty");
  }
  for (const CLI::App* part : command.get_subcommands({})) reject_empty_values(*part);
}

bool asks_for_change(const CLI::App& app) {
  static const std::set<std::string> kChanging{"init", "up",     "issue", "rotate",   "found",
                                               "add",  "remove", "set",   "transfer", "recover"};
  const CLI::App& command = *chosen_command(app).first;
  if (command.get_name() == "hosts")
    return command.count("--forget") + command.count("--forget-silent") > 0;
  // It must outlast its log, as a change does.
  if (command.get_name() == "metrics") return command.count("--serve") > 0;
  return kChanging.contains(command.get_name());
}

// Last first, as CLI11 wants them. It would give a bare `--option=` the next word as its value.
std::vector<std::string> words_to_parse(std::span<char*> arguments) {
  std::vector<std::string> words;
  bool options_ended = false;
  for (const std::string_view word : arguments) {
    options_ended |= word == "--";
    const bool bare = !options_ended && word.starts_with("--") && word.find('=') == word.size() - 1;
    words.emplace_back(bare ? word.substr(0, word.size() - 1) : word);
    if (bare) words.emplace_back();
  }
  std::ranges::reverse(words);
  return words;
}

// So that whatever the system denies ends as an error with a text, on any thread.
void catch_own_failures() {
  // With a handler the write fails instead. SIG_IGN would pass on to the nodes of `cluster up`.
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, [](int) {});
  fill_closed_streams();
  std::set_new_handler([] {
    std::fputs("spanclock: out of memory\n", stderr);
    std::_Exit(static_cast<int>(own_failure()));
  });
}

void run(int argc, char** argv) {
  CLI::App app("A fault-tolerant interval clock, which proves the order of events across hosts.",
               "spanclock");
  app.set_version_flag("--version", "spanclock " SPANCLOCK_VERSION);
  app.get_formatter()->column_width(34);
  add_setup_commands(app);
  add_host_commands(app);
  add_admin_commands(app);
  add_order_command(app);
  add_utc_commands(app);
  // Last, since commands inherit these from the moment that they are added.
  app.require_subcommand(1)->footer(kFooter);
  app.parse_complete_callback([&app] {
    reject_empty_values(app);
    if (asks_for_change(app)) begin_change();
  });
  try {
    app.parse(words_to_parse(std::span(argv, argc).subspan(1)));
  } catch (const CLI::Success& request) {
    app.exit(request);
  } catch (const CLI::ParseError& error) {
    throw usage_error(app, error);
  } catch (const Stop& stopped) {
    // An answer's code would pass off what is left of its output as whole.
    if (own_failure() == ExitCode::bad_input && stopped.code != own_failure()) check_output();
    throw;
  }
  check_output();
}

}  // namespace
}  // namespace sc::cli

int main(int argc, char** argv) try {
  sc::cli::catch_own_failures();
  sc::cli::run(argc, argv);
} catch (const std::exception& error) {
  if (*error.what() != '\0') sc::cli::complain(error.what());
  const auto* stop = dynamic_cast<const sc::cli::Stop*>(&error);
  return static_cast<int>(stop != nullptr ? stop->code : sc::cli::own_failure());
}
