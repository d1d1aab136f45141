#pragma once

#include <tuple>

namespace sc {

// The fields that a struct has gained since its format was released: `visit(a, b, later(c, d))`,
// and `later()` until there are any. They follow a count of their bytes. A reader skips
// those that it doesn't know, and leaves blank (empty, absent or zero) those that weren't sent. So
// new fields go at the end, and blank must mean "as before".
//
// Blank fields at the end aren't written. A value that uses no new field therefore has the same
// bytes, and the same digest, in every release.
template <class... T>
struct Later {
  std::tuple<T&...> fields;
};

template <class... T>
Later<T...> later(T&... fields) {
  return {{fields...}};
}

// Holds the place of a field that is no longer used: it is written as `value`, and skipped.
template <class T>
T retired(T value = {}) {
  return value;
}

}  // namespace sc
