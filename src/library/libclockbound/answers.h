#pragma once

// ClockBound's calls, answered by libspanclock from $SPANCLOCK_PAGE or the default page. The paths
// that programs pass name ClockBound's own files, and are ignored.

#include <spanclock/spanclock.h>

#include <cerrno>
#include <cstdint>

#include "library/libclockbound/records.h"

namespace sc::clockbound {

inline Error translated(int error) {
  const char* detail = spanclock_strerror(error);
  switch (error) {
    case SPANCLOCK_ERR_NO_PAGE:
      return {ErrorKind::syscall, ENOENT, detail};
    case SPANCLOCK_ERR_PERMISSION:
      return {ErrorKind::syscall, EACCES, detail};
    case SPANCLOCK_ERR_SYSTEM:
      return {ErrorKind::syscall, ENOMEM, detail};
    case SPANCLOCK_ERR_ARGUMENT:
      return {ErrorKind::syscall, EINVAL, detail};
    case SPANCLOCK_ERR_BAD_PAGE:
      return {ErrorKind::malformed, 0, detail};
    case SPANCLOCK_ERR_VERSION:
      return {ErrorKind::version, 0, detail};
    default:
      return {ErrorKind::not_initialized, 0, detail};
  }
}

inline timespec timespec_of(int64_t ns) {
  constexpr int64_t kNsPerSecond = 1'000'000'000;
  return {ns / kNsPerSecond, ns % kNsPerSecond};
}

// Some programs look only at the error, some only at the status, and some at neither. So a refusal
// gives an error, the status `unknown`, and an interval that holds all time.
inline int read(spanclock* clock, Now* now) {
  if (now == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  spanclock_span span{0, INT64_MAX};
  const int failed = spanclock_now(clock, &span);
  *now = {timespec_of(span.earliest_ns), timespec_of(span.latest_ns),
          failed == SPANCLOCK_OK ? Status::synchronized : Status::unknown};
  return failed;
}

}  // namespace sc::clockbound
