#pragma once

// All that the command prints goes through here, so that no name can steer a terminal.

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <vector>

#include "admin/status_json.h"

namespace sc::cli {

enum class ExitCode : uint8_t {
  ok = 0,
  failed = 1,       // refused, or the answer is no
  bad_input = 2,    // arguments or files
  unavailable = 3,  // no answer in time; a change may still take effect
  unhealthy = 4,    // from a health check
};

// To stdout, at once.
void print(std::string_view text);
void print_json(const Json& value);

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  print(fmt::format(format, std::forward<Args>(args)...) + '\n');
}

// These go to stderr.
void note(std::string_view text);
void warn(std::string_view text);
ExitCode complain(ExitCode code, std::string_view text);

using Row = std::vector<std::string>;
// In aligned columns.
std::string table_text(const std::vector<Row>& rows);

// As one word of a shell command.
std::string shell_word(std::string_view text);

}  // namespace sc::cli
