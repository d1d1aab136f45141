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

// Random digits have both kinds, which a long name seldom has.
bool is_mixed(std::string_view run) {
  return std::ranges::any_of(run, [](char letter) { return letter >= '0' && letter <= '9'; }) &&
         std::ranges::any_of(run, [](char letter) { return letter >= 'A'; });
}

std::string without_runs(std::string_view text, std::string_view digits, size_t fewest) {
  std::string rest;
  while (!text.empty()) {
    const std::string_view run =
        text.substr(0, std::max<size_t>(text.find_first_not_of(digits), 1));
    rest += run.size() >= fewest && is_mixed(run) ? "<hidden, since it looks like a key>" : run;
    text.remove_prefix(run.size());
  }
  return rest;
}

}  // namespace

std::string without_secrets(std::string_view text) {
  return without_runs(without_runs(text, kBase64Digits, kFewestBase64Digits), kHexDigits,
                      kFewestHexDigits);
}

}  // namespace sc
