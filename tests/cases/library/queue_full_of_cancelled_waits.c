#include <spanclock/spanclock.h>
#include <stdio.h>

enum { LEASES = 10, IDLE = 20 };

int main(int count, char** words) {
  const int control = count > 2;
  const int64_t term = 600000000000; /* ten minutes */
  spanclock* clock;
  spanclock_queue* queue;
  spanclock_span now;
  if (spanclock_open(words[1], &clock) || spanclock_wait_ready(clock, 5000000000) ||
      spanclock_queue_open(clock, &queue) || spanclock_now(clock, &now))
    return 2;
  uint64_t tags[LEASES], next = 1000, taken[16];
  size_t got;
  for (int n = 0; n < IDLE; ++n) spanclock_queue_push(queue, now.latest_ns + term, 100 + n);
  for (int n = 0; n < LEASES; ++n) spanclock_queue_push(queue, now.latest_ns + term, tags[n] = n);
  long renewals = 0;
  int error = 0;
  for (; renewals < 6000000 && !error; ++renewals) {
    uint64_t* tag = &tags[renewals % LEASES];
    if (spanclock_now(clock, &now) || spanclock_queue_cancel(queue, *tag)) return 2;
    if (control) *tag = next++;
    error = spanclock_queue_push(queue, now.latest_ns + term, *tag);
    if (renewals % 1000 == 0) spanclock_queue_take(queue, taken, 16, 0, &got);
  }
  spanclock_queue_take(queue, taken, 16, 100000000, &got);
  const int commit = spanclock_queue_push(queue, now.latest_ns, 999);
  printf(
      "after %ld renewals, with at most %d waits not cancelled, a commit wait's push gives: %s\n",
      renewals, LEASES + IDLE, spanclock_strerror(commit));
  return error || commit;
}
