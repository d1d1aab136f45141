#include "platform/config/suggest.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace sc {
namespace {

// The number of letters to insert, delete or change, ignoring case.
size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t n = 0; n < b.size(); ++n) {
      const bool same = std::tolower(letter) == std::tolower(static_cast<unsigned char>(b[n]));
      const size_t best = std::min({diagonal + (same ? 0 : 1), row[n] + 1, row[n + 1] + 1});
      diagonal = row[n + 1];
      row[n + 1] = best;
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view word, const std::vector<std::string>& known) {
  if (known.empty()) return "remove it";
  const auto distance = [&](const std::string& other) { return edit_distance(word, other); };
  const auto nearest = std::ranges::min_element(known, {}, distance);
  if (distance(*nearest) <= std::max(word.size(), nearest->size()) / 3 ||
      (word.size() > 3 && distance(*nearest) <= 2)) {
    return fmt::format("did you mean `{}`?", *nearest);
  }
  return fmt::format("use one of: {}", fmt::join(known, ", "));
}

}  // namespace sc
