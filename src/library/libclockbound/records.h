#pragma once

// The records of ClockBound's C library. Programs go on using ClockBound's own header, so only the
// layouts matter here.

#include <array>
#include <ctime>

namespace sc::clockbound {

// NOLINTBEGIN(performance-enum-size): these are C's enums
enum class ErrorKind : int { none, syscall, not_initialized, malformed, causality, version };
enum class Status : int { unknown, synchronized };
// NOLINTEND(performance-enum-size)

// Of versions 1 and 2.
struct Error {
  ErrorKind kind = ErrorKind::none;
  int number = 0;  // an errno
  const char* detail = nullptr;
};

struct Error3 {
  ErrorKind kind = ErrorKind::none;
  int number = 0;
  std::array<char, 128> detail{};
};

struct Now {
  timespec earliest{};
  timespec latest{};
  Status status = Status::unknown;
};

}  // namespace sc::clockbound
