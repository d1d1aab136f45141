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

// Queues such a line for stderr, from any thread, and never waits for the log's reader or disk. A
// thread exists only while lines wait. Past kQueuedLogBytes lines are dropped, and a later one says
// how many. The process's exit waits up to half a second for the rest.
void write_log(Level level, std::string_view text);
inline constexpr size_t kQueuedLogBytes = size_t{64} << 10;

template <class... Args>
void log(Level level, fmt::format_string<Args...> format, Args&&... args) {
  write_log(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace sc
