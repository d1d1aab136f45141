#pragma once

#include <algorithm>
#include <ranges>
#include <vector>

namespace sc {

template <class T>
bool has(const std::vector<T>& values, const T& value) {
  return std::ranges::find(values, value) != values.end();
}

// What `function` gives for each of `values`.
auto mapped(const auto& values, const auto& function) {
  auto results = std::views::transform(values, function);
  return std::vector(results.begin(), results.end());
}

}  // namespace sc
