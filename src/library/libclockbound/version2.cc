#include "library/libclockbound/abi.h"
#include "library/libclockbound/answers.h"
#include "library/reader/handle.h"

namespace sc::clockbound {

// A program for version 3 that loads this library passes no second argument.
spanclock* clockbound_open(const char* /*segment*/, Error* /*error*/) try {
  return new spanclock(nullptr, nullptr);
} catch (const std::exception&) {
  return nullptr;
}

spanclock* clockbound_vmclock_open(const char* /*segment*/, const char* /*vmclock*/, Error* error) {
  spanclock* clock = nullptr;
  const int failed = spanclock_open(nullptr, &clock);
  if (failed != SPANCLOCK_OK && error != nullptr) *error = translated(failed);
  return clock;
}

const Error* clockbound_now(spanclock* clock, Now* now) {
  const int failed = read(clock, now);
  if (failed == SPANCLOCK_OK) [[likely]]
    return nullptr;
  static thread_local Error error;
  error = translated(failed);
  return &error;
}

const Error* clockbound_close(spanclock* clock) {
  spanclock_close(clock);
  return nullptr;
}

}  // namespace sc::clockbound
