#pragma once

#include <algorithm>
#include <vector>

namespace sc {

template <class T>
bool has(const std::vector<T>& values, const T& value) {
  return std::ranges::find(values, value) != values.end();
}

}  // namespace sc
