#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace sc {

enum class Level : uint8_t { info, warning, error };

// One line with the UTC time and a final newline. Control characters in `text` are escaped.
std::string log_line(Level level, std::string_view text);

// Writes such a line to stderr in one call, from any thread.
void write_log(Level level, std::string_view text);

template <class... Args>
void log(Level level, fmt::format_string<Args...> format, Args&&... args) {
  write_log(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace sc
