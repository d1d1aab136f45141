#include "reader/waits.h"

#include <sys/prctl.h>

#include <thread>

namespace sc {
namespace {

constexpr Duration kRetryEvery = 1ms;
// A sync may bring the end of a wait forward, so no sleep is longer than this.
constexpr Duration kLongestSleep = 10ms;
// A sleep ends late by the time it takes to wake a CPU, which grows with how long the CPU slept.
// So a wait has three parts: one long sleep, short naps over the last kNapping, and a spin.
constexpr Duration kNapping = 500us;
constexpr Duration kNap = 100us;
constexpr Duration kSpin = 30us;

Duration next_sleep(Duration remaining) {
  return std::min(std::clamp(remaining - kNapping, kNap, kLongestSleep), remaining - kSpin);
}

bool may_pass(int error) {
  return error == SPANCLOCK_ERR_NO_PAGE || error == SPANCLOCK_ERR_NOT_SYNCED ||
         error == SPANCLOCK_ERR_TOO_WIDE || error == SPANCLOCK_ERR_CLOCK_BREAK;
}

// Without the thread's timer slack, which adds 50 µs by default.
void sleep_sharply(Duration length) {
  const int slack = prctl(PR_GET_TIMERSLACK);
  if (slack > 1) prctl(PR_SET_TIMERSLACK, 1UL);
  std::this_thread::sleep_for(length);
  if (slack > 1) prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(slack));
}

}  // namespace

int wait_past(Reader& reader, ClusterTime time, Duration timeout) {
  const Deadline deadline(timeout);
  for (;;) {
    // Taken before the read, so that a thread that was held up gets one more look.
    const Duration left = deadline.left();
    Duration remaining{};
    const int error = reader.until_past(time, remaining);
    if (error == SPANCLOCK_OK && remaining == 0ns) return SPANCLOCK_OK;
    if (error != SPANCLOCK_OK && !may_pass(error)) return error;
    if (left <= 0ns) return SPANCLOCK_ERR_TIMEOUT;
    if (error != SPANCLOCK_OK)
      std::this_thread::sleep_for(std::min(kRetryEvery, left));
    else if (remaining > kSpin)
      sleep_sharply(std::min(next_sleep(remaining), left));
  }
}

}  // namespace sc
