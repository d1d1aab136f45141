#include "common/base/secrets.h"

#include <algorithm>

namespace sc {
namespace {

// A secret has 64 digits, and most of one is nearly as good. The shortest file has over 150 bytes.
constexpr size_t kFewestHexDigits = 48;
constexpr size_t kFewestBase64Digits = 200;
constexpr std::string_view kHexDigits = "0123456789abcdefABCDEF";
constexpr std::string_view kBase64Digits =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/\r\n";
// Encoders break their lines after 60 to 76 digits. A shell or YAML may turn the breaks into these.
constexpr size_t kShortestLine = 60;
constexpr std::string_view kFoldedBreaks = " \t\\";

// Random digits have both kinds, which a long name seldom has.
bool is_mixed(std::string_view run) {
  return std::ranges::any_of(run, [](char letter) { return letter >= '0' && letter <= '9'; }) &&
         std::ranges::any_of(run, [](char letter) { return letter >= 'A'; });
}

// Of the digits at the start. They go on after a full line, but not after a word.
size_t length_of_run(std::string_view text, std::string_view digits, std::string_view breaks) {
  for (size_t line = 0;;) {
    const size_t end = std::min(text.find_first_not_of(digits, line), text.size());
    const size_t next = text.find_first_not_of(breaks, end);
    if (end - line < kShortestLine || next == std::string_view::npos ||
        digits.find(text[next]) == std::string_view::npos)
      return end;
    line = next;
  }
}

std::string without_runs(std::string_view text, std::string_view digits, size_t fewest,
                         std::string_view breaks) {
  std::string rest;
  while (!text.empty()) {
    const std::string_view run =
        text.substr(0, std::max<size_t>(length_of_run(text, digits, breaks), 1));
    rest += run.size() >= fewest && is_mixed(run) ? "<hidden, since it looks like a key>" : run;
    text.remove_prefix(run.size());
  }
  return rest;
}

}  // namespace

std::string without_secrets(std::string_view text) {
  return without_runs(without_runs(text, kBase64Digits, kFewestBase64Digits, kFoldedBreaks),
                      kHexDigits, kFewestHexDigits, "");
}

}  // namespace sc
