#pragma once

// The machine's own clocks, as they read outside any time namespace.

#include <ctime>

#include "common/base/result.h"
#include "common/time/oscillator.h"
#include "platform/clock/wall_history.h"

namespace sc {

inline Duration system_clock(clockid_t id) {
  timespec now;
  clock_gettime(id, &now);
  return std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec};
}

// Slews move both coarse clocks alike, and a step of the wall clock only one, so their difference
// is an exact mark of the steps so far. A resume is such a step. A tick between the two reads gives
// a value that matches no other. So does a kernel whose coarse clocks are fine, such as gVisor.
inline int64_t steps_mark(Duration coarse_wall) {
  return (coarse_wall - system_clock(CLOCK_MONOTONIC_COARSE)).count();
}

// The CPU's cycle counter. The CPU may read it a little out of program order.
inline uint64_t cycles() {
#if defined(__x86_64__)
  return __builtin_ia32_rdtsc();
#elif defined(__aarch64__)
  uint64_t value;
  asm volatile("mrs %0, cntvct_el0" : "=r"(value));
  return value;
#else
#error "Spanclock needs the cycle counter of x86-64 or arm64"
#endif
}

// The same, once all earlier instructions are done.
inline uint64_t cycles_in_order() {
#if defined(__x86_64__)
  __builtin_ia32_lfence();
#else
  asm volatile("isb" ::: "memory");
#endif
  return cycles();
}

// Whether the kernel's clock source is the TSC. The counter is then the cycle counter, scaled, so
// the witness is no second clock. The answer may be a second old.
bool counter_is_cycles();

// Whether the counter runs fast or slow while NTP slews the machine, by up to a tenth. gVisor has
// no unslewed clock, and nothing in it tells the cycle counter's true rate.
bool counter_follows_slews();
inline constexpr std::string_view kSlewedCounter =
    "this sandbox's clocks follow the machine's slews, as under gVisor, so reads could be wrong";

// A process outlives these values only if it is checkpointed and restored, or forked into another
// time namespace. Its counter then parts from the witness, and it asks again.
struct Machine {
  uint64_t boot = 0;
  Duration monotonic_offset{};  // of this process's time namespace
  Duration boottime_offset{};
  bool boot_hidden = false;  // a container has mounted a boot id of its own over the kernel's

  static Result<Machine> identify();

  Duration counter() const { return system_clock(CLOCK_MONOTONIC_RAW) - monotonic_offset; }
  // With all markers but the hypervisor's.
  RawReading read() const;
  WallSample sample_wall() const;
  // The sum of the wall clock's steps, from an origin that all processes share.
  //
  // Without coarse clocks that stand still between ticks, it can be measured only to within a
  // microsecond or so. It then keeps its last value in this process until the clocks rule that out.
  Duration wall_steps() const;
  // The same for a reader, which keeps `known`, the agent's value or its own last, instead.
  Duration wall_steps(Duration known) const;

  bool operator==(const Machine&) const = default;
};

}  // namespace sc
