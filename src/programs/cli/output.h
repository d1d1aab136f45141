#pragma once

// All that the command prints goes through here, so that no name can steer a terminal.

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "tools/admin/status_json.h"

namespace sc::cli {

enum class ExitCode : uint8_t {
  ok = 0,
  failed = 1,       // refused, or the answer is no
  bad_input = 2,    // arguments or files, or the command itself failed; nothing was changed
  unavailable = 3,  // no answer in time; a change may still take effect
  unhealthy = 4,    // from a health check
};

// Ends a command early, or with another code than 0. `main` catches it, and complains if it has a
// text.
struct Stop : std::runtime_error {
  explicit Stop(ExitCode exit_code, const std::string& text = "")
      : std::runtime_error(text), code(exit_code) {}
  ExitCode code;
};

template <class... Args>
[[noreturn]] void stop(ExitCode code, fmt::format_string<Args...> format, Args&&... args) {
  throw Stop(code, fmt::format(format, std::forward<Args>(args)...));
}

// The value, or else it stops the command: as `failed`, and as `bad_input`.
template <class T>
T or_stop(Result<T> result, ExitCode code = ExitCode::failed) {
  if (!result) throw Stop(code, result.error());
  return value_of(std::move(result));
}
template <class T>
T or_reject(Result<T> result) {
  return or_stop(std::move(result), ExitCode::bad_input);
}

// From now on the command may change the cluster or its files.
void begin_change();
// For a failure of the command itself, such as a lack of memory. That is no answer and no refusal.
ExitCode own_failure();
// Stops the command if any of its output was lost.
void check_output();

// To stdout, at once. If that fails, the command stops, unless it has a change to finish.
void print(std::string_view text);
void print_json(const Json& value);
void print_either(bool as_json, const Json& value, std::string_view text);

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  print(fmt::format(format, std::forward<Args>(args)...) + '\n');
}

// These go to stderr.
void note(std::string_view text);
void warn(std::string_view text);
void complain(std::string_view text);

using Row = std::vector<std::string>;
// In aligned columns.
std::string table_text(const std::vector<Row>& rows);

}  // namespace sc::cli
