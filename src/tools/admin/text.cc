#include "tools/admin/text.h"

#include <array>
#include <bit>
#include <cmath>

#include "common/base/date.h"

namespace sc {
namespace {

bool harmless(char32_t code) {
  const auto within = [code](char32_t first, char32_t last) {
    return code >= first && code <= last;
  };
  return code >= ' ' && code <= 0x10ffff && !within(0x7f, 0x9f) && !within(0x2028, 0x202e) &&
         !within(0x2066, 0x2069) && !within(0xd800, 0xdfff);
}

// The length of the character that starts `text`, or 0 if it is malformed or not harmless.
size_t harmless_length(std::string_view text) {
  constexpr std::array<char32_t, 5> kLeastCode{0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<uint8_t>(text.front());
  const auto length = static_cast<size_t>(std::countl_one(lead));
  if (length == 0) return harmless(lead) ? 1 : 0;
  if (length == 1 || length >= kLeastCode.size() || length > text.size()) return 0;
  char32_t code = lead & (0x7fU >> length);
  for (const char letter : text.substr(1, length - 1)) {
    if ((letter & 0xc0) != 0x80) return 0;
    code = code << 6 | (letter & 0x3f);
  }
  return code >= kLeastCode[length] && harmless(code) ? length : 0;
}

}  // namespace

std::string printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const size_t length = harmless_length(text);
    result += length > 0 ? std::string(text.substr(0, length))
                         : fmt::format("\\x{:02x}", static_cast<uint8_t>(text.front()));
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return result;
}

std::string shell_word(std::string_view text) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 ||
           std::string_view("/._-:,=+@").find(static_cast<char>(letter)) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, plain)) return std::string(text);
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return word + '\'';
}

std::string duration_text(Duration duration) {
  struct Unit {
    const char* name;
    Duration size;
    double below;
  };
  constexpr std::array<Unit, 5> kUnits{{{"ns", 1ns, 999.5},
                                        {"µs", 1us, 999.5},
                                        {"ms", 1ms, 999.5},
                                        {"s", 1s, 120},
                                        {"min", 1min, 120}}};
  if (duration == 0ns) return "0";
  const auto in = [&](Duration size) { return std::chrono::duration<double>(duration) / size; };
  for (const auto& [name, size, below] : kUnits) {
    if (std::abs(in(size)) < below) return fmt::format("{:.3g} {}", in(size), name);
  }
  return fmt::format("{:.1f} h", in(1h));
}

std::string date_text(ClusterTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  return fmt::format("{}.{:09}Z", date_and_time(seconds),
                     (time.time_since_epoch() - seconds).count());
}

}  // namespace sc
