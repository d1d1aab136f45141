#include "os/log.h"

#include <unistd.h>

#include <array>
#include <ctime>

namespace sc {

std::string log_line(Level level, std::string_view text) {
  static constexpr std::array kPrefixes{"", "warning: ", "error: "};
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  tm utc{};
  gmtime_r(&now.tv_sec, &utc);
  std::string line = fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z {}", utc.tm_year + 1900,
                                 utc.tm_mon + 1, utc.tm_mday, utc.tm_hour, utc.tm_min, utc.tm_sec,
                                 now.tv_nsec / 1'000'000, kPrefixes.at(static_cast<size_t>(level)));
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    line += code < ' ' || code == 0x7f ? fmt::format("\\x{:02x}", code) : std::string{letter};
  }
  return line + '\n';
}

void write_log(Level level, std::string_view text) {
  const std::string line = log_line(level, text);
  // There is nowhere to report that the log failed.
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace sc
