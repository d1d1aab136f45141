#include "library/reader/waits.h"

#include <sys/prctl.h>

#include <thread>

namespace sc {
namespace {

// A sleep ends late by the time it takes to wake a CPU, which grows with how long the CPU slept.
// So a wait is one long sleep, and short naps over the last kNapping.
constexpr Duration kNapping = 500us;
constexpr Duration kNap = 100us;

// Without the thread's timer slack, which adds 50 µs by default.
void sleep_sharply(Duration length) {
  const int slack = prctl(PR_GET_TIMERSLACK);
  if (slack > 1) prctl(PR_SET_TIMERSLACK, 1UL);
  std::this_thread::sleep_for(length);
  if (slack > 1) prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(slack));
}

}  // namespace

bool may_pass(int error) {
  return error == SPANCLOCK_ERR_NO_PAGE || error == SPANCLOCK_ERR_NOT_SYNCED ||
         error == SPANCLOCK_ERR_TOO_WIDE || error == SPANCLOCK_ERR_CLOCK_BREAK;
}

Duration next_sleep(Duration remaining, const Span& span) {
  // A sync may bring the end of a wait forward by as much as the span is wide, so that stretch is
  // slept in steps. A suspend or a new era may do so by any amount.
  constexpr Duration kStep = 10ms;
  constexpr Duration kLongestSleep = 1s;
  const Duration longest = std::clamp(remaining - 2 * span.half_width(), kStep, kLongestSleep);
  return std::min(std::clamp(remaining - kNapping, kNap, longest), remaining);
}

int wait_past(Reader& reader, ClusterTime time, Duration timeout) {
  // A deadline costs two more clock reads.
  if (Duration left{}; reader.until_past(time, left) == SPANCLOCK_OK && left == 0ns)
    return SPANCLOCK_OK;
  const Deadline deadline(timeout);
  for (;;) {
    // Taken before the read, so that a thread that was held up gets one more look.
    const Duration left = deadline.left();
    Span span;
    const int error = reader.read(span);
    const Duration remaining = error == SPANCLOCK_OK ? reader.until_past(time, span) : 0ns;
    if (error == SPANCLOCK_OK && remaining == 0ns) return SPANCLOCK_OK;
    if (error != SPANCLOCK_OK && !may_pass(error)) return error;
    if (left <= 0ns) return SPANCLOCK_ERR_TIMEOUT;
    if (error != SPANCLOCK_OK)
      std::this_thread::sleep_for(std::min(kRetryEvery, left));
    else if (remaining > kSpin)
      sleep_sharply(std::min({next_sleep(remaining, span), remaining - kSpin, left}));
  }
}

}  // namespace sc
