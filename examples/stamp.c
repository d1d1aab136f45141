/* Stamps one event, waits until the stamp is past on every host, and prints a ledger line. */

#include <inttypes.h>
#include <spanclock/spanclock.h>
#include <stdio.h>

int main(void) {
  const int64_t timeout_ns = 10000000000;
  spanclock* clock = NULL;
  spanclock_span span = {0, 0};

  int error = spanclock_open(NULL, &clock);
  if (error == 0) error = spanclock_wait_ready(clock, timeout_ns);
  if (error == 0) error = spanclock_now(clock, &span);
  if (error == 0) error = spanclock_wait_past(clock, span.latest_ns, timeout_ns);
  spanclock_close(clock);
  if (error != 0) {
    fputs(spanclock_strerror(error), stderr);
    fputc('\n', stderr);
    return 1;
  }
  printf("{\"earliest_ns\": %" PRId64 ", \"latest_ns\": %" PRId64 "}\n", span.earliest_ns,
         span.latest_ns);
  return 0;
}
