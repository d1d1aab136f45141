#include "programs/cli/output.h"

#include <algorithm>
#include <atomic>
#include <cstdio>

#include "common/base/secrets.h"
#include "platform/os/fd.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

constinit std::atomic<bool> changing = false;

void write_lines(std::FILE* stream, std::string_view text) {
  std::string safe;
  for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    safe += printable(text.substr(0, end)) + '\n';
    text.remove_prefix(end + 1);
  }
  safe += printable(text);
  std::fputs(safe.c_str(), stream);
  std::fflush(stream);
}

size_t characters_in(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

void begin_change() { changing = true; }

ExitCode own_failure() { return changing ? ExitCode::unavailable : ExitCode::bad_input; }

void check_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return;
  stop(own_failure(), "the output could not be written{}",
       changing ? ", but the command has done its work. Look before you repeat it"
                : ": " + last_error());
}

void print(std::string_view text) {
  write_lines(stdout, text);
  if (!changing) check_output();
}

void print_json(const Json& value) { say("{}", json_text(value)); }

void print_either(bool as_json, const Json& value, std::string_view text) {
  as_json ? print_json(value) : print(text);
}

void note(std::string_view text) { write_lines(stderr, fmt::format("{}\n", text)); }

void warn(std::string_view text) { note(fmt::format("warning: {}", text)); }

void complain(std::string_view text) { note(fmt::format("spanclock: {}", without_secrets(text))); }

std::string table_text(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t n = 0; n < row.size(); ++n) {
      widths[n] = std::max(widths[n], characters_in(printable(row[n])));
    }
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (size_t n = 0; n < row.size(); ++n) {
      const std::string cell = printable(row[n]);
      line += cell + std::string(widths[n] - characters_in(cell) + 2, ' ');
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace sc::cli
