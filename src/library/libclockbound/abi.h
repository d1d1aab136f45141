#pragma once

// The functions of ClockBound 2's C library, which version 1's is a part of.

#include "library/libclockbound/records.h"

struct spanclock;  // NOLINT(readability-identifier-naming): the C name

namespace sc::clockbound {

extern "C" {
// Leaves errors to `clockbound_now`, and never touches `error`.
spanclock* clockbound_open(const char* segment, Error* error);
// Returns null on an error, and then fills in `error`, which may be null.
spanclock* clockbound_vmclock_open(const char* segment, const char* vmclock, Error* error);
// These two return null on success.
const Error* clockbound_now(spanclock* clock, Now* now);
const Error* clockbound_close(spanclock* clock);
}

}  // namespace sc::clockbound
