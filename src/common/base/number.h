#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace sc {

// Nothing unless all of `text` is a number that fits. An integer may be given a base.
template <class T>
std::optional<T> parse_number(std::string_view text, auto... base) {
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace sc
