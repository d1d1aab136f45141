#pragma once

// The binary interface of ClockBound 2's C library, which version 1's is a part of. Programs go on
// using ClockBound's own header, so only the layouts and the functions' names matter here.

#include <ctime>

struct spanclock;

namespace sc::clockbound {

// NOLINTBEGIN(performance-enum-size): these are C's enums
enum class ErrorKind : int { none, syscall, not_initialized, malformed, causality, version };
enum class Status : int { unknown, synchronized };
// NOLINTEND(performance-enum-size)

struct Error {
  ErrorKind kind = ErrorKind::none;
  int number = 0;  // an errno
  const char* detail = nullptr;
};

struct Now {
  timespec earliest{};
  timespec latest{};
  Status status = Status::unknown;
};

extern "C" {
// These two return null on an error, and then fill in `error`, which may be null.
spanclock* clockbound_open(const char* segment, Error* error);
spanclock* clockbound_vmclock_open(const char* segment, const char* vmclock, Error* error);
// These two return null on success.
const Error* clockbound_now(spanclock* clock, Now* now);
const Error* clockbound_close(spanclock* clock);
}

}  // namespace sc::clockbound
