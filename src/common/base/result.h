#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace sc {

// A value, or a message for a person that names the cause and, where there is one, the remedy.
template <class T = void>
using Result = tl::expected<T, std::string>;

template <class... Args>
tl::unexpected<std::string> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

inline void value_of(Result<>&& /*result*/) {}
template <class T>
T value_of(Result<T>&& result) {
  return std::move(*result);
}

// The value of a Result. If that is an error, the calling function returns it, as with Rust's `?`.
// Use it as a whole statement or initializer: GCC may leak the temporaries of a larger expression.
#define TRY(...)                                                 \
  __extension__({                                                \
    auto tried = (__VA_ARGS__);                                  \
    if (!tried) return tl::unexpected(std::move(tried).error()); \
    ::sc::value_of(std::move(tried));                            \
  })

}  // namespace sc
