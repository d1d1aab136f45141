/* Four threads call read_all and scope_name until the input ends. Prints how often each failed. */
#include <pthread.h>
#include <spanclock/spanclock.h>
#include <stdio.h>
#include <unistd.h>

static _Atomic long failed[2];

static void* work(void* clock) {
  spanclock_reading all[SPANCLOCK_SCOPES];
  for (char name[SPANCLOCK_NAME_SIZE];;) {
    if (spanclock_read_all(clock, all) != 0) ++failed[0];
    if (spanclock_scope_name(clock, SPANCLOCK_SCOPE_SITE, name) != 0) ++failed[1];
  }
}

int main(int argc, char** argv) {
  spanclock* clock = NULL;
  if (spanclock_open_scope(argv[1], "site", &clock) || spanclock_wait_ready(clock, -1)) return 2;
  for (int n = 0; n < 4; ++n) pthread_create(&(pthread_t){0}, NULL, work, clock);
  getchar();
  dprintf(1, "%ld %ld\n", failed[0], failed[1]);
  _exit(0);
}
