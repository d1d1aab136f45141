#pragma once

#include <source_location>

namespace sc {

[[noreturn]] void check_failed(const char* what, const std::source_location& where);

// Stops the process on a broken invariant of our own, in every build. Never use it on input.
inline void check(bool holds, const char* what,
                  const std::source_location& where = std::source_location::current()) {
  if (!holds) [[unlikely]]
    check_failed(what, where);
}

// A library must not end its caller's process. While one of these lives, a failed check on its
// thread throws std::logic_error instead, for the library to turn into an error code.
class ChecksThrow {
 public:
  ChecksThrow();
  ChecksThrow(const ChecksThrow&) = delete;
  ChecksThrow& operator=(const ChecksThrow&) = delete;
  ~ChecksThrow();
};

}  // namespace sc
