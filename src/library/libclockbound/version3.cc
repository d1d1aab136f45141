// The functions of ClockBound 3's C library. Each fills in the caller's record, which may be null.

#include <cstdio>

#include "library/libclockbound/answers.h"

namespace sc::clockbound {
namespace {

// Null on success.
Error3* report(int failed, Error3* record) {
  if (failed == SPANCLOCK_OK) [[likely]]
    return nullptr;
  static thread_local Error3 own;
  if (record == nullptr) record = &own;
  const Error error = translated(failed);
  *record = {error.kind, error.number};
  std::snprintf(record->detail.data(), record->detail.size(), "%s", error.detail);
  return record;
}

spanclock* open(Error3* error) {
  spanclock* clock = nullptr;
  report(spanclock_open(nullptr, &clock), error);
  return clock;
}

}  // namespace

// NOLINTBEGIN(misc-use-internal-linkage): ClockBound's header declares them
extern "C" {

spanclock* clockbound_open(Error3* error) { return open(error); }

spanclock* clockbound_open_with(const char* /*segment*/, const char* /*vmclock*/, Error3* error) {
  return open(error);
}

Error3* clockbound_now(spanclock* clock, Now* now, Error3* error) {
  return report(read(clock, now), error);
}

Error3* clockbound_close(spanclock* clock, Error3* /*error*/) {
  spanclock_close(clock);
  return nullptr;
}

}  // extern "C"
// NOLINTEND(misc-use-internal-linkage)

}  // namespace sc::clockbound
